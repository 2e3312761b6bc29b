package client_test

import (
	"errors"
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

// vacatingTime is more silence than a leader waits for.
const vacatingTime = time.Minute

func TestBesideAVacantSeatABridgeRestartsWithEveryRevocation(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		backend, issued := n.Peer(t), time.Now()
		must(0, n.Bridges[0].Close())(t)
		time.Sleep(vacatingTime)
		must(0, revoke(t, n, backend, "eve"))(t)
		// In a shard that may be new, less would do.
		checked := *n.Map
		checked.Version, checked.Shards = checked.Version+1, slices.Clone(checked.Shards)
		checked.Shards[0].Seen, checked.Shards[1].Seen = 1, 1
		n.Map = must(netmap.Sign(checked, n.Key))(t)
		for _, change := range []func(*bridge.Config){func(*bridge.Config) {}, func(c *bridge.Config) { c.Dir = t.TempDir() }} {
			n.Restart(t, 1, change)
			for admits, deadline := false, time.Now().Add(testnet.Patience); !admits; time.Sleep(50 * time.Millisecond) {
				_, admits = sayHello(t, n, "bridge-1", "ada", issued)
				if _, welcomed := sayHello(t, n, "bridge-1", "eve", issued); welcomed {
					t.Fatal("the bridge admits the revoked user")
				}
				if time.Now().After(deadline) {
					t.Fatal("the bridge admits nobody")
				}
			}
		}
	})
}

func TestABridgeThatHasMissedItsVacatingConfirmsNoRevocation(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		backend := n.Peer(t)
		vacated := func(ends ...string) bool {
			return slices.Contains(ends, "bridge-0") && !slices.Contains(ends, testnet.Peers)
		}
		n.Cables.Cut(func(from, to string) bool { return vacated(from, to) })
		time.Sleep(vacatingTime)
		must(0, revoke(t, n, backend, "eve"))(t)
		n.Cables.Cut(func(from, to string) bool { return vacated(from, to) || from == "bridge-1" || to == "bridge-1" })
		if err := revoke(t, n, backend, "mallory"); !errors.Is(err, shardline.ErrUnavailable) {
			t.Errorf("with one holder out of reach, a revocation gave %v", err)
		}
	})
}

// wishSeat signs a map that wants another bridge in a seat of shard 0, and hands it to some bridges.
func wishSeat(t *testing.T, n *testnet.Network, from, to string, told ...string) {
	t.Helper()
	draft := *n.Map
	draft.Version, draft.Shards = draft.Version+1, slices.Clone(draft.Shards)
	shard := &draft.Shards[0]
	seat := slices.Index(shard.Seats[:], from)
	shard.Seen, shard.Seats[seat], shard.Since[seat] = n.Map.Version, to, draft.Version
	n.Map = must(netmap.Sign(draft, n.Key))(t)
	for _, name := range told {
		n.Visit(t, name)
	}
}

// strand leaves the peers with only some bridges, and those without the rest. The operator reaches all.
func strand(n *testnet.Network, bridges ...string) {
	near := func(host string) bool { return host == testnet.Peers || slices.Contains(bridges, host) }
	n.Cables.Cut(func(from, to string) bool { return near(from) != near(to) && from != "operator" && to != "operator" })
}

// revokeByMap needs no bridge to admit its caller, as `shardline revoke` does not.
func revokeByMap(t *testing.T, n *testnet.Network, user string) (*wire.Revoked, error) {
	t.Helper()
	endpoint := must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t)
	token := must(access.Revoke(n.Issuer, user, nil, time.Now(), 0))(t)
	return peer.Revoke(t.Context(), endpoint, n.Map, token, func(int64) bool { return false })
}

// wantUnconfirmed has two stranded bridges save a revocation, while another runs the shard and serves the user.
func wantUnconfirmed(t *testing.T, n *testnet.Network, serving string) {
	t.Helper()
	// The caller begins at a random bridge, and only that one's word may lead it to the other.
	for range 30 {
		revoked, err := revokeByMap(t, n, "eve")
		if seats := n.Visit(t, serving).Inspect(t, "").Shards; !seats[0].Cleared || seats[0].OutOfTouch {
			t.Fatalf("%s has %+v", serving, seats)
		}
		if !errors.Is(err, shardline.ErrUnavailable) {
			t.Fatalf("a revocation that only %v have saved gave %v, while the shard runs without them", revoked.SavedBy, err)
		}
		if len(revoked.SavedBy) == 2 {
			return
		}
	}
	t.Error("no call has reached both bridges")
}

func TestFormerHoldersConfirmNoRevocation(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 5, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		// After this, the record that bridge-0 is left with is no longer the epoch's first.
		strand(n, "bridge-0")
		time.Sleep(vacatingTime)
		n.Cables.Heal()
		time.Sleep(10 * time.Second)
		strand(n, "bridge-0")
		wishSeat(t, n, "bridge-0", "bridge-3", "bridge-2")
		time.Sleep(vacatingTime)
		wishSeat(t, n, "bridge-1", "bridge-4", "bridge-2")
		time.Sleep(10 * time.Second)
		// The two former holders do not hear each other either.
		n.Cables.Cut(func(from, to string) bool {
			near := func(host string) bool { return host == testnet.Peers || host == "bridge-0" || host == "bridge-1" }
			ends := []string{from, to}
			return near(from) != near(to) || slices.Contains(ends, "bridge-0") && !slices.Contains(ends, testnet.Peers)
		})
		wantUnconfirmed(t, n, "bridge-2")
	})
}

func TestALearnerAndAnEmptyDiskConfirmNoRevocation(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		strand(n, "bridge-0", "bridge-3")
		wishSeat(t, n, "bridge-2", "bridge-3", "bridge-1", "bridge-3")
		n.Restart(t, 0, func(c *bridge.Config) { c.Dir = t.TempDir() })
		time.Sleep(10 * time.Second)
		wantUnconfirmed(t, n, "bridge-1")
	})
}

func TestALeavingHolderConfirmsARevocationBesideOneFault(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		n.Cables.Freeze("bridge-0")
		wishSeat(t, n, "bridge-2", "bridge-3", "bridge-1")
		time.Sleep(5 * time.Second)
		must(revokeByMap(t, n, "eve"))(t)
	})
}
