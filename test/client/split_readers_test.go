package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Each home keeps its quorum on one side, and each shard has a seat on both.
func TestPeersFindTheSeatThatReachesTheirHomeWhenBridgesSplitTwoAndTwo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		const posts = 30
		channel, side := localnet.ChannelIn(n.Map, 0, "talk"), n.Map.Shards[0].Seats[:2]
		writer := n.Peer(t, inShard(0))
		var subscriptions []*shardline.Subscription
		for i := range 24 {
			subscriptions = append(subscriptions, subscribe(t, n.Peer(t, inShard(i%4)), channel, shardline.Now()))
		}
		time.Sleep(10 * time.Second)
		n.Cables.Cut(func(from, to string) bool {
			return from != testnet.Peers && to != testnet.Peers && slices.Contains(side, from) != slices.Contains(side, to)
		})
		const gap = 400 * time.Millisecond
		began := time.Now()
		var readers sync.WaitGroup
		for i, s := range subscriptions {
			readers.Go(func() {
				for event, err := range s.Events(testnet.Context(t)) {
					seq := event.Message.Seq
					if late := time.Since(began) - time.Duration(seq-1)*gap; err != nil || seq > 0 && late > 5*time.Second {
						t.Errorf("reader %d got #%d after %v: %v", i, seq, late, err)
						return
					} else if seq == posts {
						return
					}
				}
			})
		}
		for seq := range posts {
			writer.SendAsync(channel, payload(channel, seq+1))
			time.Sleep(gap)
		}
		readers.Wait()
	})
}
