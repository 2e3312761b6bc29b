package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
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
