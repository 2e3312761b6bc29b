package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func tailer(t *testing.T, n *testnet.Network, changes ...func(*shardline.Options)) *shardline.Peer {
	peer := n.Peer(t, changes...)
	status := peer.Status()
	grant := must(access.Issue(n.Issuer, status.User, access.Grant{Identity: status.Identity, Tail: true}, time.Now(), time.Hour))(t)
	must(0, peer.AddGrant(grant))(t)
	return peer
}

func TestATailThatIsSlowerThanThePostsIsCaughtUpWithWhatCameBeforeIt(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { unlimited(l); l.UserByteBurst = 1 << 30 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		const earlier = 20
		peer, large, read := tailer(t, n), make([]byte, 100<<10), 0
		for i := range earlier {
			must(peer.Send(t.Context(), fmt.Sprint("club", i), large))(t)
		}
		tail := must(peer.Tail(t.Context(), shardline.TailStart))(t)
		defer tail.Close()
		for event, err := range tail.Events(testnet.Context(t)) {
			switch must(event, err)(t).Kind {
			case shardline.EventMessage:
				if read++; read > 3*earlier {
					t.Fatal("the goal moves with the head")
				}
				time.Sleep(100 * time.Millisecond)
				must(peer.Send(t.Context(), fmt.Sprint("later", read), large))(t)
			case shardline.EventCaughtUp:
				if read < earlier {
					t.Errorf("it is caught up after %d messages", read)
				}
				return
			}
		}
	})
}

func TestATailFromTheStartIsToldOfWhatExpiresBeforeItHasAnything(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { l.RetentionSeconds = 10 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		peer := tailer(t, n)
		first := must(peer.Tail(t.Context(), shardline.TailStart))(t)
		stored := first.Cursor()
		first.Close()
		post(t, peer, "club", 1, 3)
		time.Sleep(30 * time.Second)
		for from, want := range map[shardline.TailCursor]shardline.EventKind{stored: shardline.EventExpired, shardline.TailStart: shardline.EventCaughtUp} {
			tail := must(peer.Tail(t.Context(), from))(t)
			for event, err := range tail.Events(testnet.Context(t)) {
				if must(event, err)(t).Kind != want {
					t.Errorf("from %q: got %+v", from, event)
				}
				break
			}
			tail.Close()
		}
	})
}

func TestATailsCatchUpMakesNoLiveMessageLate(t *testing.T) {
	t.Parallel()
	config := testnet.Config{Shards: 32, Bridges: 3, RoundTrip: 2 * time.Millisecond, WindowBytes: 64 << 10, Limits: func(l *netmap.Limits) { roomy(l); l.ShardPeers = 100 }}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		sender := n.Peer(t)
		for i := range 100 {
			stock(t, sender, localnet.ChannelIn(n.Map, uint32(i%4), "large"), 1, 100_000)
		}
		peer := tailer(t, n, downlink(2000))
		s, tail := subscribe(t, peer, "club", shardline.Now()), must(peer.Tail(t.Context(), shardline.TailStart))(t)
		defer tail.Close()
		go func() {
			for _, err := range tail.Events(t.Context()) {
				if err != nil {
					return
				}
			}
		}()
		for i := 1; i <= 10; i++ {
			began := time.Now()
			post(t, sender, "club", i, i)
			if expect(t, s, "club", i, i); time.Since(began) > 5*time.Second {
				t.Fatalf("message %d took %v", i, time.Since(began))
			}
		}
	})
}

func TestABurstInEveryShardMakesNoLiveTailLate(t *testing.T) {
	t.Parallel()
	const shards = 16
	config := testnet.Config{Shards: shards, Bridges: 3, RoundTrip: 280 * time.Millisecond, Limits: func(l *netmap.Limits) { roomy(l); l.ShardPeers = 100 }}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		tail := must(tailer(t, n).Tail(t.Context(), shardline.TailStart))(t)
		defer tail.Close()
		var senders []*shardline.Peer
		for range shards {
			senders = append(senders, n.Peer(t))
		}
		for pictures := 1; pictures <= 2; pictures++ {
			var posts sync.WaitGroup
			for shard, sender := range senders {
				for _, size := range append(slices.Repeat([]int{70_000}, pictures), 20) {
					posts.Go(func() {
						must(sender.Send(t.Context(), localnet.ChannelIn(n.Map, uint32(shard), "album"), make([]byte, size)))(t)
					})
					synctest.Wait()
				}
			}
			began := time.Now()
			takeMessages(t, tail, shards*(pictures+1))
			if posts.Wait(); time.Since(began) > 5*time.Second {
				t.Errorf("%d pictures and a caption in each shard took %v", pictures, time.Since(began))
			}
		}
	})
}

func TestALiveTailOfManyFarShardsIsOnTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 384 seats")
	}
	t.Parallel()
	const shards = 128
	config := testnet.Config{Shards: shards, Bridges: 3, RoundTrip: 300 * time.Millisecond, Limits: func(l *netmap.Limits) { roomy(l); l.ShardPeers = 100 }}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		sender, tail := n.Peer(t), must(tailer(t, n).Tail(t.Context(), shardline.TailNow))(t)
		defer tail.Close()
		began := time.Now()
		for shard := range uint32(shards) {
			// The first is too large for the answer to a shard that has been quiet.
			payload := make([]byte, map[uint32]int{0: 100_000}[shard])
			go func() { must(sender.Send(t.Context(), localnet.ChannelIn(n.Map, shard, "club"), payload))(t) }()
		}
		takeMessages(t, tail, shards)
		if time.Since(began) > 5*time.Second {
			t.Errorf("a message in each shard took %v", time.Since(began))
		}
	})
}

func takeMessages(t *testing.T, tail *shardline.Tail, count int) {
	for event, err := range tail.Events(t.Context()) {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == shardline.EventMessage {
			if count--; count == 0 {
				return
			}
		}
	}
}
