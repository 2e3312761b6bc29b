package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAWatcherThatChangesItsBridgeInAnElectionGetsTheHeadThatItWasOwed(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		time.Sleep(10 * time.Second)
		primary, home := peer.Status().Bridge, uint32(0)
		for n.Map.HasSeat(primary, home) {
			home++
		}
		channel, seats := localnet.ChannelIn(n.Map, home, "club"), n.Map.Shards[home].Seats[:]
		s := watch(t, peer, channel)
		s.want(channel, "0 of 0")
		post(t, peer, channel, 1, 1)
		// The followers hear of the commit.
		time.Sleep(150 * time.Millisecond)
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(seats, from) && slices.Contains(seats, to) })
		must(0, n.Bridges[slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == primary })].Close())(t)
		s.await(2*time.Second, channel, "1 of 1: "+channel+" #1")
	})
}
