package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAStalledShardHoldsUpNoSendToAnother(t *testing.T) {
	for _, stuck := range []struct{ channels, posts, bytes int }{{1, 16, 128 << 10}, {50, 30, 1 << 10}} {
		t.Run(fmt.Sprint(stuck), func(t *testing.T) {
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
				seats, healthy := n.Map.Shards[0].Seats, uint32(1)
				for n.Map.HasSeat(seats[0], healthy) && n.Map.HasSeat(seats[1], healthy) {
					healthy++
				}
				peer, good := n.Peer(t, inShard(int(healthy))), localnet.ChannelIn(n.Map, healthy, "good")
				for i, bridge := range n.Map.Bridges {
					if bridge.Name == seats[0] || bridge.Name == seats[1] {
						_ = n.Bridges[i].Close()
					}
				}
				time.Sleep(5 * time.Second)
				for i := range stuck.channels {
					for range stuck.posts {
						peer.SendAsync(localnet.ChannelIn(n.Map, 0, fmt.Sprint("stuck", i, "-")), make([]byte, stuck.bytes))
					}
				}
				time.Sleep(100 * time.Millisecond)
				start := time.Now()
				if post(t, peer, good, 1, 1); time.Since(start) > 200*time.Millisecond {
					t.Errorf("the post took %v", time.Since(start))
				}
			})
		})
	}
}
