package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/shape"
	"github.com/shardline/shardline/test/rig/testnet"
)

const narrowBytesPerSecond = 75_000

// narrowDownlink holds little, as a path does that has no proxy on it.
func narrowDownlink(o *shardline.Options) {
	dial, path := o.Dial, shape.Path{Narrow: &shape.Bottleneck{BytesPerS: narrowBytesPerSecond}, WindowBytes: 16 << 10}
	o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return shape.Inbound(conn, path), nil
	}
}

func TestOnASlowLinkLiveMessagesPassATailThatLosesNoTimeByIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shards, each, bytes int }{
		"pictures in every shard": {6, 1, 120_000},
		"a catch-up of one":       {1, 30, 60_000},
	} {
		t.Run(name, func(t *testing.T) {
			config := testnet.Config{Shards: c.shards, Bridges: 3, RoundTrip: 2 * time.Millisecond, WindowBytes: 16 << 10, Limits: func(l *netmap.Limits) { roomy(l); l.ShardPeers = 100 }}
			testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
				sender, talker, peer := n.Peer(t), n.Peer(t), tailer(t, n, narrowDownlink)
				s, tail := subscribe(t, peer, "club", shardline.Now()), must(peer.Tail(t.Context(), shardline.TailNow))(t)
				defer tail.Close()
				// Quiet shards widen the tail's room.
				time.Sleep(2 * time.Second)
				began, took := time.Now(), make(chan time.Duration, 1)
				for shard := range uint32(c.shards) {
					go stock(t, sender, localnet.ChannelIn(n.Map, shard, "album"), c.each, c.bytes)
				}
				go func() {
					left := c.shards * c.each
					for event, err := range tail.Events(t.Context()) {
						if len(event.Message.Payload) == c.bytes {
							left--
						}
						if err != nil || left == 0 {
							break
						}
					}
					took <- time.Since(began)
				}()
				for i := 1; len(took) == 0; i++ {
					time.Sleep(500 * time.Millisecond)
					sent := time.Now()
					post(t, talker, "club", i, i)
					if expect(t, s, "club", i, i); time.Since(sent) > 5*time.Second {
						t.Errorf("message %d took %v", i, time.Since(sent))
					}
				}
				needed := time.Duration(c.shards*c.each*c.bytes) * time.Second / narrowBytesPerSecond
				if took := <-took; took < needed || took > needed*5/4+time.Second {
					t.Errorf("the tail took %v, where the link needs %v", took, needed)
				}
			})
		})
	}
}
