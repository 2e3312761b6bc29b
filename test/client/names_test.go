package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A resolver waits 5 s for a name server that is silent before it asks the next.
func TestAPeerConnectsThoughEveryLookupIsSlow(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		began := time.Now()
		peer := network.Peer(t, func(o *shardline.Options) {
			for i, seed := range o.Bridges {
				o.Bridges[i] = strings.Replace(seed, "127.0.0.1", "bridges.test", 1)
			}
			dial := o.Dial
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if port, named := strings.CutPrefix(address, "bridges.test"); named {
					select {
					case <-time.After(5 * time.Second):
						address = "127.0.0.1" + port
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				}
				return dial(ctx, address)
			}
		})
		if post(t, peer, "room", 1, 1); time.Since(began) > 15*time.Second {
			t.Errorf("the first post took %v", time.Since(began))
		}
	})
}
