package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestPeersGetEveryChannelInTimeWhileTheBridgesAreSplitTwoAndTwo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		channels, peers := channelsInEveryHome(n), []*shardline.Peer{n.Peer(t, inShard(0)), n.Peer(t, inShard(2))}
		subscriptions := map[string][]*shardline.Subscription{}
		for _, channel := range channels {
			for _, peer := range peers {
				subscriptions[channel] = append(subscriptions[channel], subscribe(t, peer, channel, shardline.Now()))
			}
		}
		time.Sleep(10 * time.Second)
		side := []string{n.Map.Bridges[0].Name, n.Map.Bridges[1].Name}
		n.Cables.Cut(func(from, to string) bool {
			return n.Map.Named(from) != nil && n.Map.Named(to) != nil && slices.Contains(side, from) != slices.Contains(side, to)
		})
		time.Sleep(time.Second)
		for seq := 1; seq <= 5; seq++ {
			for _, channel := range channels {
				began := time.Now()
				post(t, peers[0], channel, seq, seq)
				for _, s := range subscriptions[channel] {
					expect(t, s, channel, seq, seq)
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("post %d to %s took %v", seq, channel, took)
				}
			}
			time.Sleep(15 * time.Second)
		}
	})
}
