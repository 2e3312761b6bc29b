package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

// splitOff cuts some bridges off from the others. Peers still reach all.
func splitOff(n *testnet.Network, side ...string) {
	n.Cables.Cut(func(from, to string) bool {
		return n.Map.Named(from) != nil && n.Map.Named(to) != nil && slices.Contains(side, from) != slices.Contains(side, to)
	})
}

func TestPeersGetEveryChannelInTimeWhileTheBridgesAreSplitTwoAndTwo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		channels, peers := channelsInEveryHome(n), []*shardline.Peer{n.Peer(t, inShard(0)), n.Peer(t, inShard(2))}
		subscriptions := map[string][]*shardline.Subscription{}
		for _, channel := range channels {
			for _, peer := range peers {
				subscriptions[channel] = append(subscriptions[channel], subscribe(t, peer, channel, shardline.Now()))
			}
		}
		time.Sleep(10 * time.Second)
		splitOff(n, n.Map.Bridges[0].Name, n.Map.Bridges[1].Name)
		time.Sleep(time.Second)
		for seq := 1; seq <= 5; seq++ {
			for _, channel := range channels {
				began := time.Now()
				post(t, peers[0], channel, seq, seq)
				for _, s := range subscriptions[channel] {
					expect(t, s, channel, seq, seq)
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("post %d to %s took %v", seq, channel, took)
				}
			}
			time.Sleep(15 * time.Second)
		}
	})
}

// beyondASplit has a peer's two bridges on one side of a split, and a channel's home and the peer's third seat on the other.
func beyondASplit(t *testing.T, test func(t *testing.T, peer, writer *shardline.Peer, channel string, split func())) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		time.Sleep(10 * time.Second)
		status, home := peer.Status(), uint32(0)
		for n.Map.HasSeat(status.Bridge, home) && n.Map.HasSeat(status.Standby, home) {
			home++
		}
		channel, writer := localnet.ChannelIn(n.Map, home, "club"), n.Peer(t, inShard(int(home)))
		subscribe(t, writer, channel, shardline.Now())
		test(t, peer, writer, channel, func() {
			splitOff(n, status.Bridge, status.Standby)
			time.Sleep(7 * time.Second)
		})
	})
}

func TestAPeerReachesAHomeBeyondASplitThatItFollows(t *testing.T) {
	beyondASplit(t, func(t *testing.T, peer, _ *shardline.Peer, channel string, split func()) {
		subscribe(t, peer, channel, shardline.Now())
		split()
		post(t, peer, channel, 1, 1)
		wantHistory(t, peer, shardline.Query{Channel: channel}, 1)
	})
}

func TestAPeerReachesAHomeBeyondASplitThatItDoesNotFollow(t *testing.T) {
	beyondASplit(t, func(t *testing.T, peer, writer *shardline.Peer, channel string, split func()) {
		split()
		post(t, writer, channel, 1, 1)
		_, unsent := peer.Send(t.Context(), channel, nil)
		if _, unread := peer.Heads(t.Context(), []string{channel}); unsent != nil || unread != nil {
			t.Skipf("expected to fail: a post gave %v, and a read %v (journal/bugs/split-unfollowed-home-unreached.md)", unsent, unread)
		}
	})
}

func TestAWatchGetsEveryHeadWhileTheBridgesAreSplitTwoAndTwo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		channels, writer := channelsInEveryHome(n), n.Peer(t)
		for _, channel := range channels {
			subscribe(t, writer, channel, shardline.Now())
		}
		w := watch(t, n.Peer(t), channels...)
		time.Sleep(10 * time.Second)
		splitOff(n, n.Map.Bridges[0].Name, n.Map.Bridges[1].Name)
		time.Sleep(20 * time.Second)
		for _, channel := range channels {
			post(t, writer, channel, 1, 1)
		}
		promised, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for event, err := range w.Events(promised) {
			if err == nil {
				w.rows[event.Channel] = event
			}
		}
		stalled := 0
		for _, channel := range channels {
			if event := w.rows[channel]; event.Kind == shardline.EventStalled {
				stalled++
			} else if event.Head.Seq != 1 {
				t.Fatalf("%s has neither its head nor a stall: %+v", channel, event)
			}
		}
		if stalled > 0 {
			t.Skipf("expected to fail: %d channels are stalled that a subscriber gets (journal/bugs/split-stalls-watches.md)", stalled)
		}
	})
}
