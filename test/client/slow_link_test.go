package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/shape"
	"github.com/shardline/shardline/test/rig/testnet"
)

func roomy(l *netmap.Limits) { unlimited(l); l.UserByteBurst = 1 << 30 }

// downlink has all of a peer's links share so many kbit/s.
func downlink(kbit float64) func(*shardline.Options) {
	return func(o *shardline.Options) {
		dial, path := o.Dial, shape.Path{Narrow: &shape.Bottleneck{BytesPerS: kbit * 1000 / 8}}
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return shape.Inbound(conn, path), nil
		}
	}
}

func stock(t *testing.T, peer *shardline.Peer, channel string, count, bytes int) {
	for range count {
		must(peer.Send(t.Context(), channel, make([]byte, bytes)))(t)
	}
}

func wantHistory(t *testing.T, peer *shardline.Peer, query shardline.Query, want int) {
	got := 0
	for _, err := range peer.History(t.Context(), query).Messages() {
		if err != nil {
			t.Errorf("%s, after %d messages: %v", query.Channel, got, err)
			return
		}
		got++
	}
	if got != want {
		t.Errorf("%s has %d messages, not %d", query.Channel, got, want)
	}
}

func onRoomyShard(t *testing.T, test func(*testing.T, *testnet.Network)) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, WindowBytes: 64 << 10, Limits: roomy}, test)
}

func TestAPageThatTakesLongerThanAnyLimitArrives(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		stock(t, n.Peer(t), "club", 6, 100_000)
		peer, began := n.Peer(t, downlink(128)), time.Now()
		if wantHistory(t, peer, shardline.Query{Channel: "club"}, 6); time.Since(began) > 45*time.Second {
			t.Errorf("what the link carries in 38 s took %v", time.Since(began))
		}
	})
}

func TestScreenfulsThatQueueOnASlowLinkAllArrive(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		const channels = 30
		sender := n.Peer(t)
		for i := range channels {
			stock(t, sender, fmt.Sprint("club", i), 50, 1000)
		}
		peer, began := n.Peer(t, downlink(512)), time.Now()
		var reads sync.WaitGroup
		for i := range channels {
			reads.Go(func() {
				wantHistory(t, peer, shardline.Query{Channel: fmt.Sprint("club", i), Limit: 50, Descending: true}, 50)
			})
		}
		if reads.Wait(); time.Since(began) > 32*time.Second {
			t.Errorf("what the link carries in 26 s took %v", time.Since(began))
		}
	})
}

func TestAReadThatHasQueuedForLongOutlastsItsBridge(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		stock(t, n.Peer(t), "club", 2, 128_000)
		peer := n.Peer(t, downlink(128))
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 3 {
			reads.Go(func() { wantHistory(t, peer, shardline.Query{Channel: "club"}, 2) })
		}
		time.Sleep(13 * time.Second)
		bridge := peer.Status().Bridge
		n.Cables.Cut(func(from, to string) bool { return from == bridge || to == bridge })
	})
}

func TestDownloadsInEveryPlaceShutNoReadOut(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		const messages = 40
		stock(t, n.Peer(t), "large", messages, 100_000)
		peer := n.Peer(t, downlink(20_000))
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 26 {
			reads.Go(func() { wantHistory(t, peer, shardline.Query{Channel: "large"}, messages) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := peer.Heads(t.Context(), []string{"large"}); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAReadOfAStalledShardFailsInTimeBesideADownload(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
		down, sound := stallShardZero(n)
		large := localnet.ChannelIn(n.Map, sound, "large")
		stock(t, n.Peer(t), large, 100, 100_000)
		n.Cables.Cut(down)
		time.Sleep(5 * time.Second)
		peer := n.Peer(t, inShard(int(sound)), downlink(2000))
		var reads sync.WaitGroup
		defer reads.Wait()
		reads.Go(func() { wantHistory(t, peer, shardline.Query{Channel: large}, 100) })
		began := time.Now()
		if _, err := peer.Heads(t.Context(), []string{localnet.ChannelIn(n.Map, 0, "stalled")}); err == nil || time.Since(began) > 20*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// stallShardZero returns a cut of two of that shard's bridges, and a shard that outlasts it.
func stallShardZero(n *testnet.Network) (cut func(from, to string) bool, sound uint32) {
	down := n.Map.Shards[0].Seats[:2]
	for n.Map.HasSeat(down[0], sound) && n.Map.HasSeat(down[1], sound) {
		sound++
	}
	return func(from, to string) bool { return slices.Contains(down, from) || slices.Contains(down, to) }, sound
}

func TestDescendingHistoryOfLargeMessagesBeginsAtOnceFromAFarHome(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 300 * time.Millisecond, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
		const messages = 128
		channel := localnet.ChannelIn(n.Map, 0, "large")
		stock(t, n.Peer(t), channel, messages, 128<<10)
		peer := n.Peer(t, inShard(1))
		if n.Map.HasSeat(peer.Status().Bridge, 0) {
			t.Fatal("the reader's bridge has a seat in the home")
		}
		want, last := uint64(messages), time.Now()
		for message, err := range peer.History(t.Context(), shardline.Query{Channel: channel, Descending: true}).Messages() {
			if err != nil || message.Seq != want || time.Since(last) > 3*time.Second {
				t.Fatalf("message %d came for %d after %v: %v", message.Seq, want, time.Since(last), err)
			}
			want, last = want-1, time.Now()
		}
		if want != 0 {
			t.Errorf("it ended before message %d", want)
		}
	})
}

func TestShardsThatAreDownHoldUpNoOtherInATail(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { l.ShardPeers = 100 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 64, Bridges: 4, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		down, sound := stallShardZero(n)
		peer := tailer(t, n, inShard(int(sound)))
		tails := make([]*shardline.Tail, 6)
		for i := range tails {
			tails[i] = must(peer.Tail(t.Context(), shardline.TailNow))(t)
			defer tails[i].Close()
		}
		n.Cables.Cut(down)
		arrivals := make(chan time.Time, len(tails))
		for _, tail := range tails {
			go func() {
				for event, err := range tail.Events(t.Context()) {
					if err == nil && event.Kind == shardline.EventMessage {
						arrivals <- time.Now()
					}
				}
			}()
		}
		time.Sleep(25 * time.Second)
		must(peer.Send(t.Context(), localnet.ChannelIn(n.Map, sound, "club"), nil))(t)
		saved := time.Now()
		for range tails {
			if waited := (<-arrivals).Sub(saved); waited > time.Second {
				t.Errorf("a tail waited %v", waited)
			}
		}
	})
}

func TestStalledChannelsDoNotUseUpTheirUsersReads(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { l.UserReadRate = 200 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		down, sound := stallShardZero(n)
		n.Cables.Cut(down)
		time.Sleep(10 * time.Second)
		peer, good := n.Peer(t, inShard(int(sound))), localnet.ChannelIn(n.Map, sound, "good")
		from, channels := map[string]shardline.Position{good: shardline.Now()}, make([]string, 1000)
		for i := range channels {
			from[localnet.ChannelIn(n.Map, 0, fmt.Sprint("stalled", i))] = shardline.Now()
			channels[i] = localnet.ChannelIn(n.Map, sound, fmt.Sprint("good", i))
		}
		s := must(peer.Subscribe(t.Context(), from))(t)
		time.Sleep(5 * time.Minute)
		for range 6 {
			began := time.Now()
			if _, err := peer.Heads(t.Context(), channels); err != nil || time.Since(began) > time.Second {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
		n.Cables.Heal()
		for range channels {
			next(t, s, shardline.EventStalled)
		}
		for range channels {
			next(t, s, shardline.EventResumed)
		}
	})
}
