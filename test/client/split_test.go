package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

// splitOff cuts some bridges off from the others. Peers still reach all.
func splitOff(n *testnet.Network, side ...string) {
	n.Cables.Cut(func(from, to string) bool {
		return n.Map.Named(from) != nil && n.Map.Named(to) != nil && slices.Contains(side, from) != slices.Contains(side, to)
	})
}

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
		splitOff(n, n.Map.Bridges[0].Name, n.Map.Bridges[1].Name)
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

// beyondASplit has a peer's two bridges on one side of a split, and a channel's home and the peer's third seat on the other.
func beyondASplit(t *testing.T, test func(t *testing.T, peer, writer *shardline.Peer, channel string, split func())) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		time.Sleep(10 * time.Second)
		status, home := peer.Status(), uint32(0)
		for n.Map.HasSeat(status.Bridge, home) && n.Map.HasSeat(status.Standby, home) {
			home++
		}
		channel, writer := localnet.ChannelIn(n.Map, home, "club"), n.Peer(t, inShard(int(home)))
		subscribe(t, writer, channel, shardline.Now())
		test(t, peer, writer, channel, func() {
			splitOff(n, status.Bridge, status.Standby)
			time.Sleep(7 * time.Second)
		})
	})
}

func TestAPeerReachesAHomeBeyondASplitThatItFollows(t *testing.T) {
	beyondASplit(t, func(t *testing.T, peer, _ *shardline.Peer, channel string, split func()) {
		subscribe(t, peer, channel, shardline.Now())
		split()
		post(t, peer, channel, 1, 1)
		wantHistory(t, peer, shardline.Query{Channel: channel}, 1)
	})
}

func TestAPeerReachesAHomeBeyondASplitThatItDoesNotFollow(t *testing.T) {
	beyondASplit(t, func(t *testing.T, peer, writer *shardline.Peer, channel string, split func()) {
		split()
		post(t, writer, channel, 1, 1)
		began := time.Now()
		if post(t, peer, channel, 2, 2); time.Since(began) > 5*time.Second {
			t.Errorf("a post took %v", time.Since(began))
		}
		must(peer.Heads(t.Context(), []string{channel}))(t)
	})
}

func TestAPeerReadsAHomeBeyondASplitThatItDoesNotFollow(t *testing.T) {
	beyondASplit(t, func(t *testing.T, peer, writer *shardline.Peer, channel string, split func()) {
		split()
		post(t, writer, channel, 1, 1)
		began := time.Now()
		if wantHistory(t, peer, shardline.Query{Channel: channel}, 1); time.Since(began) > 5*time.Second {
			t.Errorf("a read took %v", time.Since(began))
		}
	})
}

func TestAPeerKeepsUsingHomesOnBothSidesOfASplit(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		channels, peers := channelsInEveryHome(n), []*shardline.Peer{n.Peer(t, inShard(0)), n.Peer(t, inShard(1)), n.Peer(t, inShard(2))}
		time.Sleep(10 * time.Second)
		splitOff(n, n.Map.Bridges[0].Name, n.Map.Bridges[1].Name)
		time.Sleep(7 * time.Second)
		var users sync.WaitGroup
		for i := range len(peers) * len(channels) {
			peer, channel := peers[i%len(peers)], channels[i/len(peers)]
			users.Go(func() {
				for round := range 10 {
					began := time.Now()
					_, unread := peer.Heads(t.Context(), []string{channel})
					if _, unsent := peer.Send(t.Context(), channel, nil); unread != nil || unsent != nil || time.Since(began) > 8*time.Second {
						t.Errorf("round %d in %s took %v: %v, %v", round, channel, time.Since(began), unread, unsent)
					}
					time.Sleep(time.Second)
				}
			})
		}
		users.Wait()
	})
}

// watchInASplit has a watcher of every home, whose bridges have been split two and two for some time.
func watchInASplit(t *testing.T, test func(t *testing.T, n *testnet.Network, watcher *shardline.Peer, postAndWatch func() []shardline.WatchEvent)) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		channels, writer, seq := channelsInEveryHome(n), n.Peer(t), 0
		watcher := n.Peer(t, func(o *shardline.Options) { o.Dial = n.Cables.Dial("watcher") })
		for _, channel := range channels {
			subscribe(t, writer, channel, shardline.Now())
		}
		w := watch(t, watcher, channels...)
		time.Sleep(10 * time.Second)
		splitOff(n, n.Map.Bridges[0].Name, n.Map.Bridges[1].Name)
		time.Sleep(20 * time.Second)
		test(t, n, watcher, func() (stalls []shardline.WatchEvent) {
			seq++
			for _, channel := range channels {
				post(t, writer, channel, seq, seq)
			}
			promised, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			for event, err := range w.Events(promised) {
				if err == nil {
					w.rows[event.Channel] = event
				}
			}
			for _, channel := range channels {
				if event := w.rows[channel]; event.Kind == shardline.EventStalled {
					stalls = append(stalls, event)
				} else if event.Head.Seq != uint64(seq) {
					t.Fatalf("%s has neither head %d nor a stall: %+v", channel, seq, event)
				}
			}
			return stalls
		})
	})
}

func TestAWatchGetsEveryHeadWhileTheBridgesAreSplitTwoAndTwo(t *testing.T) {
	watchInASplit(t, func(t *testing.T, n *testnet.Network, _ *shardline.Peer, postAndWatch func() []shardline.WatchEvent) {
		for round := range 6 {
			if round == 3 {
				n.Cables.Heal()
			}
			if stalls := postAndWatch(); len(stalls) > 0 {
				t.Fatalf("round %d: %+v", round, stalls)
			}
		}
	})
}

func TestAWatchIsToldOfAStallWhenItLosesItsLender(t *testing.T) {
	watchInASplit(t, func(t *testing.T, n *testnet.Network, watcher *shardline.Peer, postAndWatch func() []shardline.WatchEvent) {
		postAndWatch()
		side := func(name string) bool { return name == n.Map.Bridges[0].Name || name == n.Map.Bridges[1].Name }
		near := side(watcher.Status().Bridge)
		n.Cables.Cut(func(from, to string) bool {
			isFar := func(name string) bool { return n.Map.Named(name) != nil && side(name) != near }
			isNear := func(name string) bool { return name == "watcher" || n.Map.Named(name) != nil && side(name) == near }
			return isNear(from) && isFar(to) || isFar(from) && isNear(to)
		})
		if len(postAndWatch()) == 0 {
			t.Error("the cut has stalled nothing")
		}
	})
}
