package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAFollowerThatAFaultHasSentToItsStandbyOutlastsTheLossOfThatLink(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		ada := n.Peer(t, holding(n, "ada", memberRights))
		var followers []*stateFollower
		for i := range 12 {
			followers = append(followers, followState(t, n.Peer(t, inShard(i%4)), shardline.StateQuery{}))
		}
		home := n.Map.Shards[n.Map.Home("club")].Seats
		for i, b := range n.Map.Bridges {
			isolate(n, home[0], home[1])
			time.Sleep(time.Duration(8+i) * time.Second)
			n.Cables.Heal()
			// A routine ping would find the standby silent, so the cuts come at different times after one.
			time.Sleep(time.Duration(30+7*i) * time.Second)
			n.Cables.Cut(func(from, to string) bool {
				return from == b.Name && to == testnet.Peers || from == testnet.Peers && to == b.Name
			})
			value := fmt.Sprint("bridge ", i)
			set(t, ada, shardline.StateKey{Name: "mood"}, value)
			time.Sleep(5 * time.Second)
			for _, follower := range followers {
				_, _ = follower.want(t, 0, "0 mood ada="+value)
			}
			n.Cables.Heal()
			time.Sleep(25 * time.Second)
		}
	})
}
