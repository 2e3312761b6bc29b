package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// On real time a busy machine may cause a refusal, so the e2e tests send such bursts again.
func TestNoPostOfABurstIsRefusedByAnIdleNetwork(t *testing.T) {
	t.Parallel()
	for name, burst := range map[string]struct{ posts, channels int }{
		"in one channel":  {300, 1},
		"one per channel": {1400, 1400},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
				writer := network.Peer(t)
				var sends []*shardline.Pending
				for i := range burst.posts {
					sends = append(sends, writer.SendAsync(fmt.Sprint("room-", i%burst.channels), nil))
				}
				for _, send := range sends {
					must(send.Wait(t.Context()))(t)
				}
			})
		})
	}
}
