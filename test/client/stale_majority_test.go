package client_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestADroppedIssuerRevokesNobodyThoughMostBridgesHaveMissedTheDrop(t *testing.T) {
	healingNetwork(t, 7, func(t *testing.T, n *testnet.Network) {
		isolate := func(names ...string) {
			n.Cables.Cut(func(from, to string) bool {
				return (slices.Contains(names, from) || slices.Contains(names, to)) != (from == "thief" || to == "thief")
			})
		}
		old, dropped, stale := n.Map, n.Issuer, []string{"bridge-0", "bridge-1"}
		for i := range stale {
			isolate(stale[:i+1]...)
			awaitHeldBy(t, n.Bridges[i+1:])
		}
		// The two spares lose their disks, and with those the word of the healing. They withhold the receipts that 0.8.3 signs.
		spares := map[string]ed25519.PrivateKey{}
		for i := 3; i < len(n.Bridges); i++ {
			if len(n.Bridges[i].Status("").Shards) == 0 {
				stale = append(stale, old.Bridges[i].Name)
				isolate(stale...)
				n.Restart(t, i, func(config *bridge.Config) { config.Dir, spares[old.Bridges[i].Name] = t.TempDir(), config.Key })
			}
		}
		restartWithAnotherIssuer(t, n, 2)
		issued, endpoint := time.Now(), must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("thief")))(t)
		token := must(access.Revoke(dropped, "ada", nil, issued, 0))(t)
		var receipts []*wire.BanReceipt
		for name, key := range spares {
			receipts = append(receipts, access.SignBoundReceipt(old, name, key, must(access.ParseRevocation(token, old, issued))(t)))
		}
		receipts = carryRevocation(t, endpoint, old, token, slices.Concat(stale, stale), receipts...)
		if len(spares) != 2 || len(receipts) != 6 {
			t.Fatalf("two rounds of %v gave %d receipts", stale, len(receipts))
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		grant := func(_ context.Context, holder string) (string, error) {
			return access.Issue(n.Issuer, "ada", access.Grant{Identity: must(identity.Parse(holder))(t), Post: access.Everything()}, issued, time.Hour)
		}
		post(t, n.Peer(t, func(o *shardline.Options) { o.Grant = grant }), "room", 1, 1)
	})
}

// carryRevocation takes a revocation to some bridges in turn, each time with the receipts so far.
func carryRevocation(t *testing.T, endpoint *link.Endpoint, m *netmap.Map, token string, names []string, receipts ...*wire.BanReceipt) []*wire.BanReceipt {
	t.Helper()
	for _, name := range names {
		to := m.Named(name)
		l := must(endpoint.Dial(t.Context(), to.Address, to.Key))(t)
		l.Send(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST})
		l.Send(&wire.Revoke{Token: token, OnlyHere: true, Receipts: receipts})
		var answer *wire.Revoked
		for answer == nil {
			answer = must(l.ReadWithin(testnet.Patience))(t).GetRevoked()
		}
		receipts = append(receipts, answer.Receipts...)
		l.Close()
	}
	return receipts
}

// To the stranded bridge this looks just like a revocation by a rightful issuer, which must hold wherever it has reached.
func TestABridgeThatHasMissedADropKeepsAUserOutOnlyUntilItHasTheMap(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		leaked := identity.Generate()
		n = changeMap(t, n, func(m *netmap.Map) { m.Issuers = []identity.Key{m.Issuers[0], identity.Of(leaked)} })
		time.Sleep(time.Second)
		strand(n, "bridge-2")
		changeMap(t, n, func(m *netmap.Map) { m.Issuers = []identity.Key{identity.Of(n.Issuer)} })
		time.Sleep(time.Second)
		issued, endpoint := time.Now(), must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
		if _, welcomed := sayHello(t, n, "bridge-2", "ada", issued); !welcomed {
			t.Fatal("the user is refused before the revocation")
		}
		must(0, peer.Deposit(t.Context(), endpoint, n.Map, n.Map.Bridges[2], []string{must(access.Revoke(leaked, "ada", nil, issued, 0))(t)}))(t)
		time.Sleep(10 * time.Second)
		if got := refusalBy(t, n, "bridge-2", "ada", issued); got.GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("the stranded bridge answers %v", got)
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		for _, listed := range n.Map.Bridges {
			if got := refusalBy(t, n, listed.Name, "ada", issued); got != nil {
				t.Errorf("%s has the drop, and answers %v", listed.Name, got)
			}
		}
	})
}
