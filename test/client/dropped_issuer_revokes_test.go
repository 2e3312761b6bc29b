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

func TestADroppedIssuerRevokesNobodyThroughABridgeThatWasAway(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		old, dropped, draft := n.Map, n.Issuer, *n.Map
		strand(n, "bridge-2")
		n.Restart(t, 2)
		n.Issuer = identity.Generate()
		draft.Version, draft.Lineage, draft.Issuers = old.Version+1, netmap.LineageOf(old), []identity.Key{identity.Of(n.Issuer)}
		n.Map = must(netmap.Sign(draft, n.Key))(t)
		n.Restart(t, 0)
		issued := time.Now()
		time.Sleep(10 * time.Second)
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
		_ = peer.Deposit(t.Context(), endpoint, old, old.Bridges[2], []string{must(access.Revoke(dropped, "ada", nil, time.Now(), 0))(t)})
		n.Cables.Heal()
		time.Sleep(time.Minute)
		if _, welcomed := sayHello(t, n, "bridge-2", "bob", issued); !welcomed {
			t.Fatal("the bridge admits nobody")
		}
		if _, welcomed := sayHello(t, n, "bridge-2", "ada", issued); !welcomed {
			t.Skip("expected to fail, see journal/bugs/dropped-issuer-revokes-through-stale-bridge.md: the user is put out")
		}
		t.Error("this has been mended, so make it an ordinary test")
	})
}
