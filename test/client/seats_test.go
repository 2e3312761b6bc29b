package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestSubscribersGoToTheirThirdSeatWhenTwoAreCutOffFromAHome(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: roundTrip}, func(t *testing.T, network *testnet.Network) {
				home := network.Map.Home("room")
				leader, seats := network.Leader(t, home), network.Map.Shards[home].Seats[:]
				majority := []string{leader, seats[(slices.Index(seats, leader)+1)%len(seats)]}
				writer := network.Peer(t, inShard(int(home)))
				var subscriptions []*shardline.Subscription
				for i := range 24 {
					subscriptions = append(subscriptions, subscribe(t, network.Peer(t, inShard(i%4)), "room", shardline.Now()))
				}
				time.Sleep(10 * time.Second)
				network.Cables.Cut(func(from, to string) bool {
					return strings.HasPrefix(from, "bridge") && strings.HasPrefix(to, "bridge") && slices.Contains(majority, from) != slices.Contains(majority, to)
				})
				began := time.Now()
				post(t, writer, "room", 1, 1)
				for _, s := range subscriptions {
					expect(t, s, "room", 1, 1)
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("the last subscriber waited %v", took)
				}
			})
		})
	}
}

func TestSeatsEvenOutAfterEachHasBeenAway(t *testing.T) {
	t.Parallel()
	const peers = 60
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		var members []*shardline.Peer
		var subscriptions []*shardline.Subscription
		for i := range peers {
			members = append(members, network.Peer(t))
			subscriptions = append(subscriptions, subscribe(t, members[i], "room", shardline.Now()))
		}
		for _, bridge := range network.Map.Bridges {
			time.Sleep(6 * time.Second)
			network.Cables.Freeze(bridge.Name)
			time.Sleep(4 * time.Second)
			network.Cables.Heal()
		}
		for n := 1; n <= 30; n++ {
			time.Sleep(time.Second)
			began := time.Now()
			post(t, members[0], "room", n, n)
			for _, s := range subscriptions {
				expect(t, s, "room", n, n)
			}
			if took := time.Since(began); took > time.Second {
				t.Errorf("post %d took %v", n, took)
			}
		}
		seated := map[string]int{}
		for _, member := range members {
			seated[member.Status().Bridge]++
		}
		for _, count := range seated {
			if len(seated) != 3 || count >= peers/2 {
				t.Fatalf("the seats have %v", seated)
			}
		}
	})
}
