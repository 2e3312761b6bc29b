package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// This is expected to fail. A revocation also voids the grants that are signed in the rest of its second.
func TestARevocationCostsNothingIfTheBackendGoesOnGranting(t *testing.T) {
	t.Parallel()
	const entry = "journal/bugs/clients-regrant-after-revoke-drops-posts.md"
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		operator := n.Peer(t)
		peer := n.Peer(t, func(o *shardline.Options) { o.Grant = n.Grant("eve", access.Everything(), time.Hour) })
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Minute)))
		must(operator.Revoke(t.Context(), must(access.Revoke(n.Issuer, "eve", new("club"), time.Now(), 0))(t)))(t)
		if _, err := peer.Send(t.Context(), "club", nil); err == nil {
			t.Fatal("the bug of " + entry + " has not shown")
		}
		t.Skip("expected to fail, see " + entry + ": a post is denied")
	})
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
