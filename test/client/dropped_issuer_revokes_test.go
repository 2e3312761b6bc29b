package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestADroppedIssuerRevokesNobodyThroughABridgeThatWasAway(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		old, dropped, draft := n.Map, n.Issuer, *n.Map
		strand(n, "bridge-2")
		n.Restart(t, 2)
		n.Issuer = identity.Generate()
		draft.Version, draft.Issuers = old.Version+1, []identity.Key{identity.Of(n.Issuer)}
		n.Map = must(netmap.Sign(draft, n.Key))(t)
		n.Restart(t, 0)
		issued := time.Now()
		time.Sleep(10 * time.Second)
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
		_ = peer.Deposit(t.Context(), endpoint, old, old.Bridges[2], []string{must(access.Revoke(dropped, "ada", nil, time.Now(), 0))(t)})
		n.Cables.Heal()
		time.Sleep(time.Minute)
		wantAdmitted(t, n, "ada", issued, true)
		n.Restart(t, 2)
		time.Sleep(time.Minute)
		wantAdmitted(t, n, "ada", issued, true)
	})
}

func wantAdmitted(t *testing.T, n *testnet.Network, user string, issued time.Time, want bool) {
	t.Helper()
	for _, bridge := range n.Map.Bridges {
		if _, welcomed := sayHello(t, n, bridge.Name, user, issued); welcomed != want {
			t.Errorf("%s admits %s: %v", bridge.Name, user, welcomed)
		}
	}
}

func TestAUserThatADroppedIssuerPutOutOfAShardThatWasAwayComesBack(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		old, dropped, ada := n.Map, n.Issuer, n.Peer(t, inShard(1))
		post(t, ada, "club", 1, 1)
		user := ada.Status().User
		strand(n, old.Shards[1].Seats[:]...)
		restartWithAnotherIssuer(t, n, slices.IndexFunc(old.Bridges, func(b netmap.Bridge) bool { return old.HasSeat(b.Name, 0) }))
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("operator")))(t)
		token := must(access.RevokeByAnyClock(dropped, user, access.Extent{}, time.Now().Add(4*time.Minute), 0))(t)
		for _, name := range old.Shards[1].Seats {
			forged := access.SignReceipt(old.Network, "", dropped, must(access.ParseRevocation(token, old, time.Now()))(t))
			must(0, peer.Deposit(t.Context(), endpoint, old, *old.Named(name), []string{token}, forged))(t)
		}
		if _, err := peer.Revoke(t.Context(), endpoint, old, token, func(int64) bool { return false }); err == nil {
			t.Error("the revocation was confirmed")
		}
		n.Cables.Heal()
		time.Sleep(time.Minute)
		wantAdmitted(t, n, user, time.Now(), true)
		post(t, ada, "club", 2, 2)
	})
}

func TestARevocationThatWasCarriedAcrossACutOutlastsItsIssuer(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		m, issued := n.Map, time.Now()
		n.Cables.Cut(func(from, to string) bool {
			return from != testnet.Peers && to != testnet.Peers && m.HasSeat(from, 1) != m.HasSeat(to, 1)
		})
		must(revokeByMap(t, n, "mallory"))(t)
		restartWithAnotherIssuer(t, n, 0)
		n.Cables.Heal()
		time.Sleep(time.Minute)
		wantAdmitted(t, n, "bob", issued, true)
		wantAdmitted(t, n, "mallory", issued, false)
	})
}

func TestARevocationThatTheNetworksKeyRepeatsOutlastsItsIssuer(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		m, issued := n.Map, time.Now()
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("operator")))(t)
		token := must(access.Revoke(n.Issuer, "mallory", nil, issued, 0))(t)
		receipt := access.SignReceipt(m.Network, "", n.Key, must(access.ParseRevocation(token, m, issued))(t))
		must(0, peer.Deposit(t.Context(), endpoint, m, m.Bridges[2], []string{token}, receipt))(t)
		restartWithAnotherIssuer(t, n, 0)
		time.Sleep(time.Minute)
		wantAdmitted(t, n, "bob", issued, true)
		wantAdmitted(t, n, "mallory", issued, false)
	})
}
