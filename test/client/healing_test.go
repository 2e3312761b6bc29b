package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func healingSoon(limits *netmap.Limits) { limits.HealAfterSeconds = 10 }

// clearedHolders returns those of the bridges that hold shard 0.
func clearedHolders(bridges []*bridge.Bridge) (names []string) {
	for _, b := range bridges {
		status := b.Status("")
		if slices.ContainsFunc(status.Shards, func(seat bridge.ShardStatus) bool { return seat.Shard == 0 && seat.Cleared }) {
			names = append(names, status.Name)
		}
	}
	return names
}

// chat is a writer and its readers, none of whom may wait 5 s for a post.
type chat struct {
	writer  *shardline.Peer
	readers []*shardline.Subscription
	posts   int
	slowest time.Duration
}

func startChat(t *testing.T, network *testnet.Network) *chat {
	c := &chat{writer: network.Peer(t)}
	for i := range 8 {
		c.readers = append(c.readers, subscribe(t, network.Peer(t, inShard(i%len(network.Map.Shards))), "room", shardline.Now()))
	}
	time.Sleep(5 * time.Second)
	return c
}

func (c *chat) until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(300 * time.Millisecond) {
		began := time.Now()
		c.posts++
		post(t, c.writer, "room", c.posts, c.posts)
		for _, s := range c.readers {
			expect(t, s, "room", c.posts, c.posts)
		}
		if c.slowest = max(c.slowest, time.Since(began)); c.slowest > 5*time.Second || began.After(deadline) {
			t.Fatalf("waiting for %s, post %d took %v", what, c.posts, time.Since(began))
		}
	}
	t.Logf("by %s, the slowest post took %v", what, c.slowest)
}

// outliveFounders kills the three bridges that the map names, one by one. Each has its successor before the next dies.
func (c *chat) outliveFounders(t *testing.T, network *testnet.Network) {
	for dead := range netmap.Seats {
		must(0, network.Bridges[dead].Close())(t)
		c.until(t, fmt.Sprint("successor ", dead), func() bool { return len(clearedHolders(network.Bridges[dead+1:])) == netmap.Seats })
	}
}

// sleepThroughHealing returns as the cut ends for a subscriber that knows only bridges which have since died.
func sleepThroughHealing(t *testing.T, network *testnet.Network) (*shardline.Subscription, *chat) {
	sleeper := subscribe(t, network.Peer(t, func(o *shardline.Options) {
		o.Dial, o.Bridges = network.Cables.Dial("sleeper"), o.Bridges[:netmap.Seats]
	}), "room", shardline.Now())
	c := startChat(t, network)
	network.Cables.Cut(func(from, to string) bool { return from == "sleeper" || to == "sleeper" })
	c.outliveFounders(t, network)
	network.Cables.Heal()
	return sleeper, c
}

func TestAPeerThatSleptThroughHealingIsBackInTime(t *testing.T) {
	t.Parallel()
	const roundTrip = 300 * time.Millisecond
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 6, RoundTrip: roundTrip, Limits: healingSoon}, func(t *testing.T, network *testnet.Network) {
		sleeper, _ := sleepThroughHealing(t, network)
		connected := time.Now().Add(3*time.Second + 3*roundTrip)
		expect(t, sleeper, "room", 1, 1)
		if wait := time.Since(connected); wait > 5*time.Second {
			t.Errorf("its first message came %v after it should have been connected", wait)
		}
	})
}

func TestAShardOutlivesAllTheBridgesThatItsMapNames(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 6, RoundTrip: roundTrip, Limits: healingSoon}, func(t *testing.T, network *testnet.Network) {
				sleeper, c := sleepThroughHealing(t, network)
				expect(t, sleeper, "room", 1, c.posts)
				post(t, network.Peer(t), "room", c.posts+1, c.posts+1)
				expect(t, sleeper, "room", c.posts+1, c.posts+1)
			})
		})
	}
}

func TestFormerHoldersThatReturnTogetherDoNotStartTheShardAgain(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied ", emptied), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 6, RoundTrip: 2 * time.Millisecond, Limits: healingSoon}, func(t *testing.T, network *testnet.Network) {
				c, founders := startChat(t, network), network.Map.Shards[0].Seats[:]
				c.outliveFounders(t, network)
				network.Cables.Cut(func(from, to string) bool { return slices.Contains(founders, from) != slices.Contains(founders, to) })
				for i := range founders {
					network.Restart(t, i, func(config *bridge.Config) {
						if emptied {
							config.Dir = t.TempDir()
						}
					})
				}
				time.Sleep(20 * time.Second)
				if rivals := clearedHolders(network.Bridges[:netmap.Seats]); len(rivals) > 0 {
					t.Fatalf("%v serve the shard too", rivals)
				}
				network.Cables.Heal()
				for i := range network.Bridges {
					network.Restart(t, i)
				}
				network.AwaitReady(t)
				time.Sleep(5 * time.Second)
				posted := c.posts
				for _, name := range founders {
					c.until(t, name+" to delete its copy", func() bool { return len(network.Visit(t, name).Inspect(t, "").Copies) == 0 && c.posts > posted })
				}
				if holders := clearedHolders(network.Bridges); !slices.Equal(holders, []string{"bridge-3", "bridge-4", "bridge-5"}) {
					t.Fatalf("the holders are %v", holders)
				}
			})
		})
	}
}

func TestABridgeThatReturnsGetsSeatsAndLeadsBackWithoutDelayingAPost(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: roundTrip, Limits: healingSoon}, func(t *testing.T, network *testnet.Network) {
				c := startChat(t, network)
				all := func(bridges []*bridge.Bridge, seats, mostLed int) bool {
					return !slices.ContainsFunc(bridges, func(b *bridge.Bridge) bool {
						status := b.Status("")
						led := slices.DeleteFunc(slices.Clone(status.Shards), func(seat bridge.ShardStatus) bool { return seat.Leader != status.Name })
						return !status.Ready || len(status.Shards) != seats || len(led) > mostLed
					})
				}
				must(0, network.Bridges[0].Close())(t)
				c.until(t, "the others to have all seats", func() bool { return all(network.Bridges[1:], 4, 2) })
				network.Restart(t, 0)
				c.until(t, "three seats and one lead each", func() bool { return all(network.Bridges, 3, 1) })
			})
		})
	}
}
