package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// restartWithAnotherIssuer gives one bridge a map that lists only a new issuer.
func restartWithAnotherIssuer(t *testing.T, n *testnet.Network, bridge int) {
	t.Helper()
	draft := *n.Map
	n.Issuer = identity.Generate()
	draft.Version, draft.Issuers = n.Map.Version+1, []identity.Key{identity.Of(n.Issuer)}
	n.Map = must(netmap.Sign(draft, n.Key))(t)
	n.Restart(t, bridge)
	time.Sleep(10 * time.Second)
}

func TestAConfirmedRevocationBindsABridgeThatHearsOfItsIssuersDropFirst(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		issued := time.Now()
		n.Cables.Cut(func(from, to string) bool { return (from == "bridge-2") != (to == "bridge-2") })
		if revoked := must(revokeByMap(t, n, "eve"))(t); len(revoked.SavedBy) != 2 {
			t.Fatalf("the revocation was saved by %v", revoked.SavedBy)
		}
		restartWithAnotherIssuer(t, n, 2)
		n.Cables.Heal()
		time.Sleep(time.Minute)
		for _, bridge := range n.Map.Bridges {
			if _, welcomed := sayHello(t, n, bridge.Name, "bob", issued); !welcomed {
				t.Fatalf("%s does not admit the new issuer's users", bridge.Name)
			}
			if _, welcomed := sayHello(t, n, bridge.Name, "eve", issued); welcomed {
				t.Errorf("%s admits the revoked user", bridge.Name)
			}
		}
	})
}

func TestALaterGrantUndoesADroppedIssuersRevocation(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		old, dropped := n.Map, n.Issuer
		strand(n, "bridge-2")
		restartWithAnotherIssuer(t, n, 0)
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
		for _, ahead := range []time.Duration{access.IssuerSkew - time.Second, time.Hour} {
			token := must(access.RevokeByAnyClock(dropped, "ada", access.Extent{}, time.Now().Add(ahead), 0))(t)
			err := peer.Deposit(t.Context(), endpoint, old, old.Bridges[2], []string{token})
			t.Logf("a revocation dated %v ahead gave %v", ahead, err)
		}
		n.Cables.Heal()
		time.Sleep(access.IssuerSkew + time.Second)
		for _, bridge := range n.Map.Bridges {
			if _, welcomed := sayHello(t, n, bridge.Name, "ada", time.Now()); !welcomed {
				t.Errorf("%s refuses a new grant", bridge.Name)
			}
		}
	})
}
