package client_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func fill(b *testing.B, peer *shardline.Peer, channel string, count int) {
	b.Helper()
	const pipeline = 4096
	var last *shardline.Pending
	for i := range count {
		if last = peer.SendAsync(channel, make([]byte, 1024), shardline.Behind(last)); i%pipeline == 0 || i == count-1 {
			if _, err := last.Wait(b.Context()); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// BenchmarkCatchUp fetches 200,000 messages in 5 channels, from bridges that have just restarted
// and from bridges that have the pages cached.
func BenchmarkCatchUp(b *testing.B) {
	network := testnet.Start(b, testnet.Config{Shards: 4, Bridges: 4, Limits: unlimited})
	from, sender := map[string]shardline.Position{}, network.Peer(b)
	for i, count := range []int{120_000, 40_000, 22_000, 12_000, 6_000} {
		from[fmt.Sprint("channel-", i)] = shardline.Start()
		fill(b, sender, fmt.Sprint("channel-", i), count)
	}
	for _, cache := range []string{"cold", "warm"} {
		b.Run(cache, func(run *testing.B) {
			run.SetBytes(200_000 * 1024)
			peer := network.Peer(run)
			for run.Loop() {
				if cache == "cold" {
					run.StopTimer()
					for i := range network.Bridges {
						network.Restart(b, i)
					}
					network.AwaitReady(b)
					peer = network.Peer(run)
					run.StartTimer()
				}
				catchUp(run, peer, from, 200_000)
			}
		})
	}
}

func catchUp(b *testing.B, peer *shardline.Peer, from map[string]shardline.Position, messages int) {
	b.Helper()
	s, err := peer.Subscribe(b.Context(), from)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	for event, err := range s.Events(b.Context()) {
		if err != nil {
			b.Fatal(err)
		}
		if event.Kind == shardline.EventMessage {
			if messages--; messages == 0 {
				return
			}
		}
	}
}
