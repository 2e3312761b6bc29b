package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// The map's bridges then know of no holder, and none of them has any of the shard.
func TestAShardFollowsAMapThatNamesNoneOfItsHolders(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 6, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		must(n.Peer(t).Send(t.Context(), "club", []byte("before")))(t)
		wishSeat(t, n, "bridge-0", "bridge-3")
		wishSeat(t, n, "bridge-1", "bridge-4")
		wishSeat(t, n, "bridge-2", "bridge-5", "bridge-0")
		time.Sleep(20 * time.Second)
		if after := must(n.Peer(t).Send(testnet.Context(t), "club", []byte("after")))(t); after.Seq != 2 {
			t.Errorf("the second message has seq %d", after.Seq)
		}
	})
}
