package operate

import (
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAnErasureOfAnEpochThatIsGivenUpIsRepeated(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := running.Peer(t)
	ack, err := peer.Send(t.Context(), "club", []byte("text"))
	check(t, err)
	n := folderOf(t, running, Force([]uint32{0}, []string{"bridge-0"}), settle)
	check(t, n.noteErasures([]erasure{{User: peer.Status().User, Epoch: 1, ThroughMs: ack.ID.Time().UnixMilli()}}))
	check(t, n.Reconcile(t.Context(), "bridge-0", true, func(string) {}))
	for _, want := range []uint64{1, 0} {
		if deleted, err := n.RepeatErasures(t.Context(), nil); err != nil || deleted != want {
			t.Fatalf("a repeat deleted %d messages, not %d: %v", deleted, want, err)
		}
	}
	if all, err := n.readErasures(); err != nil || len(all) != 1 || all[0].due(n.Map) {
		t.Errorf("the folder has %+v: %v", all, err)
	}
}

func TestAnErasureIsRepeatedInAShardThatIsForcedWhileItWaitsForAnother(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	peer, channel := running.Peer(t, func(o *shardline.Options) { o.Shard = new(0) }), "club"
	for running.Map.Home(channel) != 0 {
		channel += "+"
	}
	_, err := peer.Send(t.Context(), channel, []byte("text"))
	check(t, err)
	var down []int
	for i, bridge := range running.Map.Bridges {
		if !running.Map.HasSeat(bridge.Name, 0) && len(down) < 2 {
			down = append(down, i)
			check(t, running.Bridges[i].Close())
		}
	}
	n, erased := folderOf(t, running), make(chan error, 1)
	go func() {
		_, err := n.Erase(t.Context(), peer.Status().User)
		erased <- err
	}()
	testnet.Eventually(t, "the first shard has the deletion", func() bool {
		heads, err := peer.Heads(t.Context(), []string{channel})
		return err == nil && heads[0].Seq == 2
	})
	forcing := folderOf(t, running, Force([]uint32{0}, running.Map.Shards[0].Seats[:1]))
	// It reaches the bridges that run, and complains of the others.
	_, _ = forcing.Publish(t.Context(), func(string) {})
	running.Map = forcing.Map
	for _, i := range down {
		running.Restart(t, i)
	}
	check(t, <-erased)
	if all, err := n.readErasures(); err != nil || len(all) != 2 || all[0].due(forcing.Map) {
		t.Errorf("the folder has %+v: %v", all, err)
	}
}
