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

func TestAPostThatNeverLeftItsPeerIsRefused(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		ada := n.Peer(t, func(o *shardline.Options) { o.Dial = n.Cables.Dial("ada") })
		post(t, ada, "club", 1, 1)
		n.Cables.Cut(func(from, to string) bool { return from == "ada" || to == "ada" })
		time.Sleep(time.Minute)
		_, err := ada.Send(t.Context(), "club", nil)
		if _, refused := errors.AsType[*shardline.RefusedError](err); !refused {
			t.Errorf("the post gave %v", err)
		}
		n.Cables.Heal()
		time.Sleep(5 * time.Second)
		wantHistory(t, ada, shardline.Query{Channel: "club"}, 1)
	})
}

// The sender hears the same as if the bridge had saved the post before the revocation, so unknown is the only true answer.
func TestARevokedUsersPostToAFrozenBridgeEndsUnknownAndIsNeverSaved(t *testing.T) {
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
			t.Fatalf("the post gave %v", err)
		}
		_, err = eve.Send(t.Context(), "club", nil, shardline.WithKey(send.Key()))
		if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
			t.Errorf("its repeat gave %v", err)
		}
	})
}
