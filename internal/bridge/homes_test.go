package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Seats that have restarted may have been rolled back, and nothing checks a range's first page against its cursor.
func TestNoPageIsLoadedForARangeThatWasLocatedBeforeItsSeatRestarted(t *testing.T) {
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	if _, err := n.Peer(t).Send(testnet.Context(t), "club", nil); err != nil {
		t.Fatal(err)
	}
	far := n.Bridges[slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return !n.Map.HasSeat(b.Name, 0) })]
	locate := func() history.View {
		var found history.Located
		testnet.Eventually(t, "the home answers", func() bool {
			found = far.Homes().Locate(t.Context(), []*wire.Query{{Channel: "club"}})[0]
			return found.Problem == nil
		})
		return history.View{Channel: "club", Via: found.Via}
	}
	loads := func(view history.View) bool {
		_, problem := far.Homes().Fetch(view, 0, 1)
		return problem == nil
	}
	before := locate()
	if !loads(before) {
		t.Fatal("no page is loaded at all")
	}
	source := slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == far.Status("").Feeds[0].Source })
	n.Restart(t, source)
	n.AwaitReady(t)
	if after := locate(); after == before || loads(before) || !loads(after) {
		t.Errorf("%v loads: %v; %v loads: %v", before, loads(before), after, loads(after))
	}
}

func TestNoDeletedPayloadIsLoadedFromASeatThatIsBehind(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		ctx, author := testnet.Context(t), n.Peer(t)
		ack, err := author.Send(ctx, "club", []byte("regretted"))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		i := slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return !n.Map.HasSeat(b.Name, 0) })
		far, seats, leader := n.Bridges[i], n.Map.Shards[0].Seats, n.Leader(t, 0)
		source := far.Status("").Feeds[0].Source
		behind := seats[slices.IndexFunc(seats[:], func(seat string) bool { return seat != source && seat != leader })]
		n.Cables.Cut(func(from, to string) bool { return to == behind && from != n.Map.Bridges[i].Name })
		if _, err := author.Delete(ctx, "club", ack.ID); err != nil {
			t.Fatal(err)
		}
		found := far.Homes().Locate(ctx, []*wire.Query{{Channel: "club"}})[0]
		if found.Problem != nil {
			t.Fatal(found.Problem)
		}
		far.MoveFeed(0, behind)
		run, problem := far.Homes().Fetch(history.View{Channel: "club", Via: found.Via, Revision: found.Revision}, 0, 1)
		if problem != nil {
			t.Fatal(problem)
		}
		if !run.Record(1).Erased() {
			t.Error("a read that began after the deletion's ack got the payload")
		}
	})
}
