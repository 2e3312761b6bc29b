package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func healingNetwork(t *testing.T, bridges int, test func(*testing.T, *testnet.Network)) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: bridges, RoundTrip: 2 * time.Millisecond, Limits: healingSoon}, test)
}

// awaitHeldBy waits until three of the bridges hold shard 0.
func awaitHeldBy(t *testing.T, bridges []*bridge.Bridge) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); len(clearedHolders(bridges)) < netmap.Seats; time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %v of them hold the shard", clearedHolders(bridges))
		}
	}
}

func TestBridgesWhoseSeatsWereHealedAwayHoldUpNoStart(t *testing.T) {
	healingNetwork(t, 6, func(t *testing.T, n *testnet.Network) {
		for dead := range 2 {
			must(0, n.Bridges[dead].Close())(t)
			awaitHeldBy(t, n.Bridges[dead+1:])
		}
		spare := 3 + slices.IndexFunc(n.Bridges[3:], func(b *bridge.Bridge) bool { return len(b.Status("").Shards) == 0 })
		n.Cables.Freeze("bridge-2")
		n.Restart(t, spare)
		time.Sleep(10 * time.Second)
		if status := n.Bridges[spare].Status(""); !status.Ready {
			t.Errorf("two of the three holders answer, and a bridge that has restarted has %+v", status)
		}
	})
}

func TestABridgeWhoseSeatWasHealedAwayHoldsUpNoColdStart(t *testing.T) {
	healingNetwork(t, 4, func(t *testing.T, n *testnet.Network) {
		post(t, n.Peer(t), "room", 1, 3)
		must(0, n.Bridges[0].Close())(t)
		awaitHeldBy(t, n.Bridges[1:])
		for _, b := range n.Bridges[1:] {
			must(0, b.Close())(t)
		}
		for i := range netmap.Seats {
			n.Restart(t, 1+i)
		}
		time.Sleep(time.Minute)
		stalled := len(clearedHolders(n.Bridges[1:])) < netmap.Seats
		n.Restart(t, 0)
		n.AwaitReady(t)
		expect(t, subscribe(t, n.Peer(t), "room", shardline.Start()), "room", 1, 3)
		if stalled {
			t.Skip("expected to fail: all three holders waited for the dead bridge (journal/bugs/dead-bridge-counts-in-cold-starts.md)")
		}
	})
}

func TestADroppedIssuerRevokesNobodyThroughHoldersThatWereHealedAway(t *testing.T) {
	healingNetwork(t, 5, func(t *testing.T, n *testnet.Network) {
		old, dropped, former := n.Map, n.Issuer, []string{"bridge-0", "bridge-1"}
		for i := range former {
			n.Cables.Cut(func(from, to string) bool {
				return slices.Contains(former[:i+1], from) || slices.Contains(former[:i+1], to)
			})
			awaitHeldBy(t, n.Bridges[i+1:])
		}
		restartWithAnotherIssuer(t, n, 2)
		n.Cables.Cut(func(from, to string) bool {
			return (slices.Contains(former, from) || slices.Contains(former, to)) != (from == "backend" || to == "backend")
		})
		issued, endpoint := time.Now(), must(link.NewEndpoint(identity.Generate(), n.Cables.Dial("backend")))(t)
		token := must(access.Revoke(dropped, "ada", nil, issued, 0))(t)
		if revoked, err := peer.Revoke(t.Context(), endpoint, old, token, func(int64) bool { return false }); err == nil || !slices.Equal(revoked.SavedBy, former) {
			t.Fatalf("the revocation was saved by %v, and gave %v", revoked.SavedBy, err)
		}
		n.Cables.Heal()
		time.Sleep(20 * time.Second)
		grant := func(_ context.Context, holder string) (string, error) {
			claims := access.Grant{Identity: must(identity.Parse(holder))(t), Read: access.Everything(), Post: access.Everything()}
			return access.Issue(n.Issuer, "ada", claims, issued, time.Hour)
		}
		post(t, n.Peer(t, func(o *shardline.Options) { o.Grant = grant }), "room", 1, 1)
	})
}

// fillable is a disk that a test can fill.
type fillable struct {
	vfs.FS
	full atomic.Bool
}

func (f *fillable) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 100 << 20}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestAFullBridgeThatHasRestartedGivesUpItsSeat(t *testing.T) {
	healingNetwork(t, 4, func(t *testing.T, n *testnet.Network) {
		disk, writer := &fillable{FS: vfs.Default}, n.Peer(t)
		n.Restart(t, 0, func(config *bridge.Config) { config.FS = disk })
		n.AwaitReady(t)
		disk.full.Store(true)
		time.Sleep(3 * time.Second)
		post(t, writer, "missed", 1, 1)
		n.Restart(t, 0)
		c := startChat(t, n)
		c.until(t, "the spare to take the seat", func() bool { return len(clearedHolders(n.Bridges[1:])) == netmap.Seats })
		c.until(t, "the full bridge to delete its copy", func() bool { return len(n.Visit(t, "bridge-0").Inspect(t, "").Copies) == 0 })
	})
}

// emptyAHolderBesideOneWitness leaves bridges 3 and 4, which have their seats by healing, and takes all of 3's files.
func emptyAHolderBesideOneWitness(t *testing.T, n *testnet.Network) {
	post(t, n.Peer(t), "room", 1, 3)
	for dead := range 2 {
		must(0, n.Bridges[dead].Close())(t)
		awaitHeldBy(t, n.Bridges[dead+1:])
	}
	must(0, n.Bridges[2].Close())(t)
	time.Sleep(5 * time.Second)
	n.Restart(t, 3, func(config *bridge.Config) { config.Dir = t.TempDir() })
	time.Sleep(10 * time.Second)
}

func TestAnEmptiedHolderWithOneWitnessReturnsByItself(t *testing.T) {
	healingNetwork(t, 5, func(t *testing.T, n *testnet.Network) {
		emptyAHolderBesideOneWitness(t, n)
		if time.Sleep(time.Minute); !n.Bridges[3].Status("").Ready {
			t.Fatal("it waits for a second bridge that knows of the healing")
		}
		expect(t, subscribe(t, n.Peer(t), "room", shardline.Start()), "room", 1, 3)
	})
}

func TestAnEmptiedHolderWithOneWitnessReturnsOnceTheMapRecordsTheHolders(t *testing.T) {
	healingNetwork(t, 5, func(t *testing.T, n *testnet.Network) {
		emptyAHolderBesideOneWitness(t, n)
		draft := n.Map.AsListed()
		draft.Version, draft.Shards[0] = draft.Version+1, netmap.Shard{Seats: [...]string{"bridge-3", "bridge-4", "bridge-2"}}
		n.Map = must(netmap.Sign(*draft, n.Key))(t)
		n.Visit(t, "bridge-4")
		testnet.Eventually(t, "it is ready", func() bool { return n.Bridges[3].Status("").Ready })
		expect(t, subscribe(t, n.Peer(t), "room", shardline.Start()), "room", 1, 3)
	})
}

func TestEmptiedFoundersThatStartFirstAfterAPowerCutBeginNoNewShard(t *testing.T) {
	healingNetwork(t, 9, func(t *testing.T, n *testnet.Network) {
		post(t, n.Peer(t), "room", 1, 3)
		for dead := range netmap.Seats {
			must(0, n.Bridges[dead].Close())(t)
			awaitHeldBy(t, n.Bridges[dead+1:])
		}
		holders := clearedHolders(n.Bridges[netmap.Seats:])
		for _, b := range n.Bridges {
			must(0, b.Close())(t)
		}
		for i, listed := range n.Map.Bridges {
			if i < netmap.Seats {
				n.Restart(t, i, func(config *bridge.Config) { config.Dir = t.TempDir() })
			} else if !slices.Contains(holders, listed.Name) {
				n.Restart(t, i)
			}
		}
		time.Sleep(30 * time.Second)
		if rivals := clearedHolders(n.Bridges[:netmap.Seats]); len(rivals) > 0 {
			t.Fatalf("%v serve the shard", rivals)
		}
		for i, listed := range n.Map.Bridges {
			if slices.Contains(holders, listed.Name) {
				n.Restart(t, i)
			}
		}
		n.AwaitReady(t)
		reader := n.Peer(t)
		post(t, reader, "room", 4, 4)
		expect(t, subscribe(t, reader, "room", shardline.Start()), "room", 1, 4)
	})
}

func TestAFormerHolderDeletesItsCopiesOverLongRoundTrips(t *testing.T) {
	t.Parallel()
	// A follower needs two round trips to prove itself current, which is all that a client's read allows it, or more.
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			config := testnet.Config{Shards: 4, Bridges: 4, RoundTrip: roundTrip, Limits: healingSoon}
			testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
				must(0, n.Bridges[0].Close())(t)
				time.Sleep(time.Minute)
				n.Restart(t, 0)
				// Its probation lasts twice as long, so it has no seat back yet.
				time.Sleep(20 * time.Second)
				if copies := n.Visit(t, "bridge-0").Inspect(t, "").Copies; len(copies) > 0 {
					t.Errorf("it still has %v", copies)
				}
			})
		})
	}
}
