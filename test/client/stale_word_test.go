package client_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	revokeInOnlyAt(t, n, name, user, nil)
}

func revokeInOnlyAt(t *testing.T, n *testnet.Network, name, user string, channel *string) {
	t.Helper()
	endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
	must(0, peer.Deposit(t.Context(), endpoint, n.Map, *n.Map.Named(name), []string{must(access.Revoke(n.Issuer, user, channel, time.Now(), 0))(t)}))(t)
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
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		strand(n, "bridge-2")
		time.Sleep(10 * time.Second)
		issued := time.Now()
		for user, channel := range map[string]*string{"ada": nil, "bob": new("club")} {
			peer, welcomed := sayHello(t, n, "bridge-2", user, issued)
			if !welcomed {
				t.Fatalf("%s is refused before the revocation", user)
			}
			revokeInOnlyAt(t, n, "bridge-2", user, channel)
			var goodbye *wire.Problem
			for frame := range peer.frames {
				if goodbye = frame.GetGoodbye(); frame.GetRejected() != nil {
					t.Errorf("%s is told %v, though the bridge's map may be old", user, frame)
				}
			}
			if again := refusalBy(t, n, "bridge-2", user, issued); goodbye.GetCode() != wire.Code_CODE_UNAVAILABLE || again.GetCode() != goodbye.GetCode() {
				t.Errorf("%s's link ended with %v, and the next with %v", user, goodbye, again)
			}
			if got := refusalBy(t, n, "bridge-2", user, time.Now().Add(time.Second)); got != nil {
				t.Errorf("%s's later grant got %v", user, got)
			}
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		for _, name := range []string{"bridge-0", "bridge-2"} {
			if ada, bob := refusalBy(t, n, name, "ada", issued), refusalBy(t, n, name, "bob", issued); ada.GetCode() != wire.Code_CODE_DENIED || bob != nil {
				t.Errorf("after the cut, %s gave ada %v, and bob %v", name, ada, bob)
			}
		}
	})
}

// loss is what befalls the second former holder's data.
type loss int

const (
	noLoss loss = iota
	emptied
	rolledBack
)

// copyData returns a change that copies a stopped bridge's data folder.
func copyData(t *testing.T, to string) func(*bridge.Config) {
	return func(config *bridge.Config) {
		disk := cmp.Or(config.FS, vfs.Default)
		must(vfs.Clone(disk, disk, config.Dir, to))(t)
	}
}

// lastsAfterGrowth heals two holders away, of which the first has never heard of the bridges that took their seats.
// It reports whether a dropped issuer's revocation at those two then binds the others.
func lastsAfterGrowth(t *testing.T, second loss) (lasts bool) {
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
		snapshot := t.TempDir()
		if second == rolledBack {
			time.Sleep(5 * time.Second)
			small.Restart(t, 1, copyData(t, snapshot))
			awaitHeldBy(t, n.Bridges[:3])
		}
		isolate(former[0])
		n = changeMap(t, &small, func(m *netmap.Map) { m.Bridges = all })
		n.Restart(t, 3, empty)
		n.Restart(t, 4, empty)
		for i := range former {
			isolate(former[:i+1]...)
			awaitHeldBy(t, n.Bridges[i+1:])
		}
		signers := len(former)
		if second != noLoss {
			small.Restart(t, 1, func(config *bridge.Config) { config.Dir = snapshot })
			signers--
		}
		restartWithAnotherIssuer(t, n, 2)
		issued, endpoint := time.Now(), must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("backend")))(t)
		token := must(access.Revoke(dropped, "ada", nil, issued, 0))(t)
		receipts := carryRevocation(t, endpoint, small.Map, token, slices.Concat(former, former))
		if len(receipts) != 2*signers {
			t.Fatalf("two rounds of %v gave %d receipts", former, len(receipts))
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		lasts = refusalBy(t, n, "bridge-2", "ada", issued) != nil
	})
	return lasts
}

func TestADroppedIssuerRevokesNobodyThroughAHolderThatMissedNewBridges(t *testing.T) {
	if lastsAfterGrowth(t, noLoss) {
		t.Error("every bridge has the drop, and the user is still refused")
	}
}

func TestADroppedIssuerRevokesNobodyThroughAHolderThatForgotNewBridges(t *testing.T) {
	if lastsAfterGrowth(t, emptied) {
		t.Error("two of the three bridges of an old map have made a ban final")
	}
}

func TestADroppedIssuerRevokesNobodyThroughAHolderThatWentBackToBeforeNewBridges(t *testing.T) {
	if lastsAfterGrowth(t, rolledBack) {
		t.Error("two of the three bridges of an old map have made a ban final")
	}
}

func TestAnEmptiedHolderConfirmsARevocationOnceEveryHolderHasAnsweredIt(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		post(t, n.Peer(t), "room", 1, 1)
		n = changeMap(t, n, func(m *netmap.Map) { m.Shards = slices.Clone(m.Shards); m.Shards[0].Seen = 1 })
		n.Cables.Cut(func(string, string) bool { return true })
		for i := range 2 {
			n.Restart(t, i, func(config *bridge.Config) { config.Dir = t.TempDir() })
		}
		n.Cables.Heal()
		time.Sleep(10 * time.Second)
		if n.Bridges[0].Status("").Ready {
			t.Fatal("the shard has not stalled")
		}
		endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
		token := must(access.Revoke(n.Issuer, "ada", nil, time.Now(), 0))(t)
		must(peer.Revoke(t.Context(), endpoint, n.Map, token, func(int64) bool { return false }))(t)
	})
}
