package client_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAnUnusableCursorKeepsNoOtherChannelStalled(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		down, healthy := n.Map.Shards[0].Seats[:2], uint32(1)
		for n.Map.HasSeat(down[0], healthy) && n.Map.HasSeat(down[1], healthy) {
			healthy++
		}
		peer, sound := n.Peer(t, inShard(int(healthy))), localnet.ChannelIn(n.Map, 0, "sound")
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(down, from) || slices.Contains(down, to) })
		time.Sleep(20 * time.Second)
		unreached := shardline.At(shardline.Cursor{Seq: 1, Epoch: 7, TimeMs: 1})
		s := must(peer.Subscribe(t.Context(), map[string]shardline.Position{
			localnet.ChannelIn(n.Map, 0, "a"): unreached, localnet.ChannelIn(n.Map, 0, "b"): unreached,
			localnet.ChannelIn(n.Map, healthy, "healthy"): shardline.Now(), sound: shardline.Now(),
		}))(t)
		for range 3 {
			next(t, s, shardline.EventStalled)
		}
		n.Cables.Heal()
		if event := next(t, s, shardline.EventResumed); event.Channel != sound {
			t.Fatalf("got %+v", event)
		}
		post(t, peer, sound, 1, 1)
		expect(t, s, sound, 1, 1)
	})
}

func TestReadsThatWaitBehindAnswersWithoutPagesAreAnswered(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 300 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer, start := n.Peer(t), time.Now()
		var calls sync.WaitGroup
		var failed atomic.Int64
		for range 1000 {
			calls.Go(func() {
				if _, err := peer.Heads(t.Context(), []string{"empty"}); err != nil && failed.Add(1) == 1 {
					t.Log(err)
				}
			})
		}
		calls.Wait()
		if took := time.Since(start); failed.Load() > 0 || took < 15*time.Second {
			t.Errorf("%d calls failed, and the last ended after %v", failed.Load(), took)
		}
	})
}

func TestATailOfAClosedPeerThatNeverHadAMapEndsAtOnce(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, func(o *shardline.Options) { o.NoWait = true })
		closing, start := peer.Close(), time.Now()
		if _, err := peer.Tail(t.Context(), shardline.TailNow); closing != nil || !errors.Is(err, shardline.ErrClosed) || time.Since(start) > 0 {
			t.Errorf("Close returned %v, and after %v Tail returned %v", closing, time.Since(start), err)
		}
	})
}
