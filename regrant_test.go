package shardline_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A revocation also voids the grants that are signed in the rest of its second.
func TestARevocationCostsNothingIfTheBackendGoesOnGranting(t *testing.T) {
	t.Parallel()
	for scope, channel := range map[string]*string{"all channels": nil, "one channel": new("club")} {
		for _, age := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(scope, " after ", age), func(t *testing.T) {
				testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
					operator := n.Peer(t)
					time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
					peer := n.Peer(t, func(o *shardline.Options) { o.Grant = n.Grant("eve", access.Everything(), time.Hour) })
					subscription := must(peer.Subscribe(t.Context(), map[string]shardline.Position{"club": shardline.Start()}))(t)
					next(t, subscription, shardline.EventCaughtUp)
					time.Sleep(age)
					must(operator.Revoke(t.Context(), must(access.Revoke(n.Issuer, "eve", channel, time.Now(), 0))(t)))(t)
					postThroughout(t, peer, subscription)
				})
			})
		}
	}
}

func postThroughout(t *testing.T, peer *shardline.Peer, subscription *shardline.Subscription) {
	var posts sync.WaitGroup
	left := 30
	for range left {
		posts.Go(func() {
			if _, err := peer.Send(t.Context(), "club", nil); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	posts.Wait()
	for event, err := range subscription.Events(testnet.Context(t)) {
		switch must(event, err)(t).Kind {
		case shardline.EventDenied:
			t.Fatal(event.Err)
		case shardline.EventMessage:
			if left--; left == 0 {
				return
			}
		}
	}
}

// The revocation is dated ahead, so each new grant is void too.
func TestABackendWhoseNewGrantsStayVoidIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	for _, channel := range []*string{nil, new("club")} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
			peer := n.Peer(t, func(o *shardline.Options) { o.Grant = n.Grant("eve", access.Everything(), time.Hour) })
			must(n.Peer(t).Revoke(t.Context(), must(access.Revoke(n.Issuer, "eve", channel, time.Now().Add(time.Minute), 0))(t)))(t)
			began := time.Now()
			if expectDenial(t, peer, "club"); time.Since(began) > 5*time.Second {
				t.Errorf("the denial took %v", time.Since(began))
			}
		})
	}
}

// This is expected to fail. The wait has jitter, so it goes by the slowest of several.
func TestASubscriptionWhoseNewGrantsAllDifferAndStayVoidIsDeniedInTime(t *testing.T) {
	t.Parallel()
	const entry = "journal/bugs/last-go-void-grants-end-stream-late.md"
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		var slowest time.Duration
		var calls atomic.Int64
		operator := n.Peer(t)
		for i := range 8 {
			user := fmt.Sprint("eve-", i)
			peer := n.Peer(t, func(o *shardline.Options) {
				o.Grant = func(ctx context.Context, device string) (string, error) {
					return n.Grant(user, access.Everything(), time.Hour+time.Duration(calls.Add(1))*time.Second)(ctx, device)
				}
			})
			subscription := must(peer.Subscribe(t.Context(), map[string]shardline.Position{"club": shardline.Start()}))(t)
			next(t, subscription, shardline.EventCaughtUp)
			must(operator.Revoke(t.Context(), must(access.Revoke(n.Issuer, user, nil, time.Now().Add(time.Minute), 0))(t)))(t)
			began := time.Now()
			for event, err := range subscription.Events(testnet.Context(t)) {
				if err != nil || event.Kind == shardline.EventDenied {
					break
				}
			}
			slowest = max(slowest, time.Since(began))
		}
		if slowest <= 5*time.Second || slowest > 20*time.Second {
			t.Fatalf("the bug of %s has not shown as it is known: the denial took up to %v", entry, slowest)
		}
		t.Skipf("expected to fail, see %s: the denial took up to %v", entry, slowest)
	})
}
