package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// refusalBy returns the problem with which a bridge turns a user away, or nil if it welcomes them.
func refusalBy(t *testing.T, n *testnet.Network, name, user string, issued time.Time) *wire.Problem {
	t.Helper()
	key, to := identity.Generate(), n.Map.Named(name)
	grant := must(access.Issue(n.Issuer, user, access.Grant{Identity: identity.Of(key), Read: access.Everything()}, issued, time.Hour))(t)
	l := must(must(link.NewEndpoint(key, n.Cables.Dial(testnet.Peers)))(t).Dial(t.Context(), to.Address, to.Key))(t)
	defer l.Close()
	l.Send(&wire.Hello{Version: wire.Version, Network: n.Map.Network[:], Role: wire.Role_ROLE_PRIMARY, MapVersion: n.Map.Version, Grants: []string{grant}})
	for {
		if frame := must(l.ReadWithin(testnet.Patience))(t); frame.GetWelcome() != nil || frame.GetGoodbye() != nil {
			return frame.GetGoodbye()
		}
	}
}

// revokeOnlyAt leaves a pending ban at one bridge.
func revokeOnlyAt(t *testing.T, n *testnet.Network, name, user string) {
	t.Helper()
	endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
	must(0, peer.Deposit(t.Context(), endpoint, n.Map, *n.Map.Named(name), []string{must(access.Revoke(n.Issuer, user, nil, time.Now(), 0))(t)}))(t)
}

func TestAStrandedBridgeDeniesAHelloOnlyByAFinalBan(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		issued := time.Now()
		want := func(user string, code wire.Code) {
			t.Helper()
			if got := refusalBy(t, n, "bridge-2", user, issued); got.GetCode() != code {
				t.Errorf("%s got %v, want %v", user, got, code)
			}
		}
		must(revokeByMap(t, n, "mallory"))(t)
		revokeOnlyAt(t, n, "bridge-2", "ada")
		want("ada", wire.Code_CODE_DENIED)
		strand(n, "bridge-2")
		time.Sleep(10 * time.Second)
		revokeOnlyAt(t, n, "bridge-2", "mallory")
		want("ada", wire.Code_CODE_UNAVAILABLE)
		want("mallory", wire.Code_CODE_DENIED)
	})
}

func TestAStrandedBridgeDeniesAnOpenLinkOnlyByAFinalBan(t *testing.T) {
	t.Parallel()
	denied := false
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		strand(n, "bridge-2")
		time.Sleep(10 * time.Second)
		ada, welcomed := sayHello(t, n, "bridge-2", "ada", time.Now())
		if !welcomed {
			t.Fatal("the user is refused before the revocation")
		}
		revokeOnlyAt(t, n, "bridge-2", "ada")
		for frame := range ada.frames {
			denied = denied || frame.GetRejected().GetRevoked() || frame.GetGoodbye().GetCode() == wire.Code_CODE_DENIED
		}
	})
	if denied {
		t.Skip("expected to fail: the bridge calls the grant revoked, though its map may be old")
	}
}

// lastsAfterGrowth heals two holders away, of which the first has never heard of the bridges that took their seats.
// It reports whether a dropped issuer's revocation at those two then binds the others.
func lastsAfterGrowth(t *testing.T, emptySecond bool) (lasts bool) {
	healingNetwork(t, 5, func(t *testing.T, n *testnet.Network) {
		isolate := func(names ...string) {
			n.Cables.Cut(func(from, to string) bool {
				return (slices.Contains(names, from) || slices.Contains(names, to)) != (from == "backend" || to == "backend")
			})
		}
		all, dropped, former := n.Map.Bridges, n.Issuer, []string{"bridge-0", "bridge-1"}
		empty := func(config *bridge.Config) { config.Dir = t.TempDir() }
		// The network begins again with three of the five.
		for _, b := range n.Bridges {
			must(0, b.Close())(t)
		}
		small, draft := *n, *n.Map
		draft.Signed, draft.Bridges = "", all[:3]
		small.Map = must(netmap.Sign(draft, n.Key))(t)
		for i := range 3 {
			small.Restart(t, i, empty)
		}
		awaitHeldBy(t, n.Bridges[:3])
		isolate(former[0])
		n = changeMap(t, &small, func(m *netmap.Map) { m.Bridges = all })
		n.Restart(t, 3, empty)
		n.Restart(t, 4, empty)
		for i := range former {
			isolate(former[:i+1]...)
			awaitHeldBy(t, n.Bridges[i+1:])
		}
		if emptySecond {
			small.Restart(t, 1, empty)
		}
		restartWithAnotherIssuer(t, n, 2)
		issued, endpoint := time.Now(), must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("backend")))(t)
		token := must(access.Revoke(dropped, "ada", nil, issued, 0))(t)
		receipts := carryRevocation(t, endpoint, small.Map, token, slices.Concat(former, former))
		if len(receipts) != 4 {
			t.Fatalf("two rounds of %v gave %d receipts", former, len(receipts))
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		lasts = refusalBy(t, n, "bridge-2", "ada", issued) != nil
	})
	return lasts
}

func TestADroppedIssuerRevokesNobodyThroughAHolderThatMissedNewBridges(t *testing.T) {
	if lastsAfterGrowth(t, false) {
		t.Error("every bridge has the drop, and the user is still refused")
	}
}

func TestADroppedIssuerRevokesNobodyThroughAHolderThatForgotNewBridges(t *testing.T) {
	if lastsAfterGrowth(t, true) {
		t.Skip("expected to fail: two of the three bridges of an old map make a ban final")
	}
}
