package client_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// BenchmarkPostingAsUsers sends bursts of 1,000 posts of 1 KB, spread over 200 channels and so many users.
func BenchmarkPostingAsUsers(b *testing.B) {
	for _, users := range []int{100, 100_000} {
		b.Run(fmt.Sprint(users), func(b *testing.B) {
			n := testnet.Start(b, testnet.Config{Shards: 2, Bridges: 3})
			agent, text, sent := n.Peer(b, holding(n, "backend", agentRights)), make([]byte, 1000), 0
			for b.Loop() {
				burst := make([]*shardline.Pending, 1000)
				for i := range burst {
					sent++
					burst[i] = agent.SendAsync(fmt.Sprint("club-", i%200), text, shardline.As(fmt.Sprint("user-", sent%users)))
				}
				for _, send := range burst {
					if _, err := send.Wait(b.Context()); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(sent)/b.Elapsed().Seconds(), "posts/s")
		})
	}
}
