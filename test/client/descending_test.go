package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAFewLargeMessagesCostADescendingReadFewRoundTrips(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 300 * time.Millisecond, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
		sender, mixed, even := n.Peer(t), localnet.ChannelIn(n.Map, 0, "mixed"), localnet.ChannelIn(n.Map, 0, "even")
		stock(t, sender, mixed, 2, 128<<10)
		stock(t, sender, mixed, 126, 50)
		stock(t, sender, even, 100, 5000)
		peer := n.Peer(t, inShard(1))
		// The bridges' own timers can add some milliseconds to whole round trips.
		const mostTrips, timers = 10, 20 * time.Millisecond
		for channel, limit := range map[string]int{mixed: 128, even: 50} {
			began := time.Now()
			if wantHistory(t, peer, shardline.Query{Channel: channel, Limit: limit, Descending: true}, limit); time.Since(began) > mostTrips*300*time.Millisecond+timers {
				t.Errorf("%s took %v", channel, time.Since(began))
			}
		}
	})
}
