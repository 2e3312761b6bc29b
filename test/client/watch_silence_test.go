package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

var oneWatchedShard = testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}

func TestASlowWatcherHearsOfAQuietChannelBesideABusyOne(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		s, taken := watch(t, peer, "busy", "quiet"), 0
		for event, err := range s.Events(t.Context()) {
			if must(0, err)(t); event.Channel == "quiet" {
				return
			}
			if taken++; taken > 2 {
				t.Fatal("the busy channel keeps its turn")
			}
			post(t, peer, "busy", taken, taken)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestAWatchEndsWithItsContextAlthoughEventsAreReady(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		s := watch(t, n.Peer(t), "club")
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for event, err := range s.Events(ctx) {
			if !errors.Is(err, context.Canceled) {
				t.Fatalf("got %+v and error %v", event, err)
			}
		}
		s.wantFirst("club", "0 of 0")
	})
}

func TestASubscriptionEndsWithItsContextAlthoughEventsAreReady(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		post(t, peer, "club", 1, 5)
		sub := subscribe(t, peer, "club", shardline.Start())
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for event, err := range sub.Events(ctx) {
			if err == nil && event.Kind == shardline.EventMessage {
				cancel()
			}
		}
		expect(t, sub, "club", 2, 5)
	})
}

func roomsOf(kind string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(kind, "-", i))
	}
	return names
}

// spendJoins returns a peer whose user has 50 joins left of a burst.
func spendJoins(t *testing.T, n *testnet.Network) *shardline.Peer {
	peer := n.Peer(t)
	for _, kind := range []string{"first", "second"} {
		s := watch(t, peer, roomsOf(kind, shardline.MaxChannels-25)...)
		s.want(kind+"-0", "0 of 0")
		s.Close()
	}
	return peer
}

var slowJoins = testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond, Limits: func(l *netmap.Limits) { l.UserJoinRate = 20 }}

func TestNewWatchesThatWaitForTheirTurnSilenceNoRunningOne(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, slowJoins, func(t *testing.T, n *testnet.Network) {
		peer := spendJoins(t, n)
		running := watch(t, peer, "club")
		running.want("club", "0 of 0")
		for i := range 8 {
			watch(t, peer, roomsOf(fmt.Sprint("ahead-", i), 50)...)
		}
		newcomer := watch(t, peer, "club")
		post(t, peer, "club", 1, 1)
		running.want("club", "1 of 1: club #1")
		newcomer.wantSilence(time.Second)
		newcomer.await(30*time.Second, "club", "1 of 1: club #1")
	})
}

func TestShortListsOfChannelsThatTheBridgeHasCostFewJoins(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, slowJoins, func(t *testing.T, n *testnet.Network) {
		peer, rooms := spendJoins(t, n), roomsOf("room", 50)
		for range 8 {
			watch(t, peer, rooms...).wantFirst(rooms[0], "0 of 0")
		}
	})
}

func TestAWatchLeavesABridgeThatIsDeafToIt(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		s := watch(t, peer, "first")
		s.want("first", "0 of 0")
		time.Sleep(15 * time.Second)
		deaf := peer.Status().Bridge
		n.Cables.Cut(func(from, to string) bool { return to == deaf && n.Map.Named(from) == nil })
		must(0, s.Add("club"))(t)
		s.want("club", "0 of 0")
	})
}

func TestASubscriptionThatOpensOnAStalePeerIsToldSo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		seats, healthy := n.Map.Shards[0].Seats, uint32(1)
		for n.Map.HasSeat(seats[0], healthy) {
			healthy++
		}
		peer := n.Peer(t, inShard(int(healthy)))
		subscribe(t, peer, localnet.ChannelIn(n.Map, 0, "stalled"), shardline.Now())
		n.Cables.Cut(func(from, to string) bool {
			return from == seats[0] || to == seats[0] || from == seats[1] || to == seats[1]
		})
		time.Sleep(15 * time.Second)
		late := subscribe(t, peer, localnet.ChannelIn(n.Map, healthy, "good"), shardline.Now())
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for event, err := range late.Events(ctx) {
			if must(0, err)(t); event.Kind == shardline.EventStatus && event.State == "stale" {
				return
			}
		}
	})
}
