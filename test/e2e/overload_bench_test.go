package e2e

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// BenchmarkBesideAGreedyUser reports the slowest delivery to another user, while one user's 50 devices each
// join as many channels as they may, or ask for their heads in a loop. Run it with few cores for the bridges.
func BenchmarkBesideAGreedyUser(b *testing.B) {
	const devices, lasts = 50, 20 * time.Second
	for name, greed := range map[string]func(context.Context, *shardline.Peer, map[string]shardline.Position){
		"joins": func(ctx context.Context, peer *shardline.Peer, rooms map[string]shardline.Position) {
			_, _ = peer.Subscribe(ctx, rooms)
		},
		"heads": func(ctx context.Context, peer *shardline.Peer, rooms map[string]shardline.Position) {
			_, _ = peer.Heads(ctx, slices.Collect(maps.Keys(rooms)))
		},
	} {
		b.Run(name, func(b *testing.B) {
			c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 4, Peers: 4})
			ledger, channels := cluster.NewLedger(b), c.Channels("club")
			subscribeAll(ledger, c.Peers, channels...)
			var peers []*shardline.Peer
			for range devices {
				peers = append(peers, c.Open(c.Options("mallory")))
			}
			stop := ledger.Load(c.Peers, channels, 50*time.Millisecond)
			ctx, cancel := context.WithTimeout(b.Context(), lasts)
			defer cancel()
			var greedy sync.WaitGroup
			for i, peer := range peers {
				greedy.Go(func() {
					for rooms := roomsFromNow(i*shardline.MaxChannels, (i+1)*shardline.MaxChannels); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						greed(ctx, peer, rooms)
					}
				})
			}
			greedy.Wait()
			stop()
			b.ReportMetric(float64(ledger.Check(c.Peers[0]).Milliseconds()), "slowest-ms")
		})
	}
}
