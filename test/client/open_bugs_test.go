package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// This is expected to fail. Only the unknown outcome is excused, and nothing may be saved.
func TestARevokedUsersPostToAFrozenBridgeIsDenied(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		var banned atomic.Bool
		backend, eve := n.Peer(t), n.Peer(t, func(o *shardline.Options) {
			o.Dial = n.Cables.Dial("eve")
			o.Grant = func(ctx context.Context, device string) (string, error) {
				if banned.Load() {
					return "", errors.New("403")
				}
				return n.Grant("eve", access.Everything(), time.Hour)(ctx, device)
			}
		})
		post(t, eve, "club", 1, 1)
		primary := eve.Status().Bridge
		// The cut holds the goodbyes back for a moment, so that the bridge freezes before it has said its own.
		n.Cables.Cut(func(from, to string) bool { return from == "eve" || to == "eve" })
		banned.Store(true)
		must(backend.Revoke(t.Context(), must(access.Revoke(n.Issuer, "eve", nil, time.Now(), 0))(t)))(t)
		send := eve.SendAsync("club", nil)
		synctest.Wait()
		n.Cables.Freeze(primary)
		_, err := send.Wait(t.Context())
		n.Cables.Heal()
		time.Sleep(5 * time.Second)
		wantHistory(t, backend, shardline.Query{Channel: "club"}, 1)
		if _, unknown := errors.AsType[*shardline.UnknownError](err); !unknown {
			t.Fatalf("the bug of journal/bugs/K17.md has not shown: %v", err)
		}
		t.Skip("expected to fail, see journal/bugs/K17.md: the post ends unknown")
	})
}

// This is expected to fail. Only the lateness is excused.
func TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		sender, peer := n.Peer(t), n.Peer(t, downlink(128))
		stock(t, sender, "album", 6, 100_000)
		live, album := subscribe(t, peer, "club", shardline.Now()), subscribe(t, peer, "album", shardline.Start())
		defer live.Close()
		defer album.Close()
		go func() {
			for _, err := range album.Events(t.Context()) {
				if err != nil {
					return
				}
			}
		}()
		var slowest time.Duration
		for i := 1; i <= 3; i++ {
			time.Sleep(time.Second)
			began := time.Now()
			post(t, sender, "club", i, i)
			expect(t, live, "club", i, i)
			slowest = max(slowest, time.Since(began))
		}
		if slowest <= 5*time.Second {
			t.Fatalf("the rest of journal/bugs/delivery-catch-up-delays-live.md has not shown: the slowest took %v", slowest)
		}
		t.Skip("expected to fail, see journal/bugs/delivery-catch-up-delays-live.md: a live message is late")
	})
}
