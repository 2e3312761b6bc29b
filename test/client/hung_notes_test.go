package client_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// hangingMaps is a disk on which, once it is armed, no map is stored until the test ends.
type hangingMaps struct {
	vfs.FS
	t     *testing.T
	armed atomic.Bool
}

func (d *hangingMaps) save(*netmap.Map) error {
	if d.armed.Load() {
		<-d.t.Context().Done()
	}
	return nil
}

func (d *hangingMaps) Rename(from, to string) error {
	if filepath.Base(to) == bridge.MapFileName {
		_ = d.save(nil)
	}
	return d.FS.Rename(from, to)
}

// startWithHangingMaps gives such a disk to bridge-0.
func startWithHangingMaps(t *testing.T, mount func(*bridge.Config, *hangingMaps)) *testnet.Network {
	n, disk := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), &hangingMaps{FS: vfs.Default, t: t}
	n.Restart(t, 0, func(config *bridge.Config) { mount(config, disk) })
	n.AwaitReady(t)
	disk.armed.Store(true)
	return n
}

// changeMap gives bridge-1 a changed map, and returns the network as somebody with that map sees it.
func changeMap(t *testing.T, n *testnet.Network, edit func(*netmap.Map)) *testnet.Network {
	changed, draft := *n, *n.Map
	draft.Version++
	edit(&draft)
	changed.Map = must(netmap.Sign(draft, n.Key))(t)
	changed.Visit(t, "bridge-1")
	return &changed
}

func replaceIssuer(m *netmap.Map) { m.Issuers = []identity.Key{identity.Of(identity.Generate())} }

func TestABridgeThatCannotStoreADropStillEndsTheIssuersGrants(t *testing.T) {
	t.Parallel()
	n := startWithHangingMaps(t, func(config *bridge.Config, disk *hangingMaps) { config.FS = disk })
	eve, welcomed := sayHello(t, n, "bridge-0", "eve", time.Now())
	if !welcomed {
		t.Fatal("the user is refused before the drop")
	}
	// The drop comes behind a change that already hangs.
	later := changeMap(t, n, func(m *netmap.Map) { m.Limits.UserMessageBurst++ })
	testnet.Eventually(t, "the first change spreads", func() bool { return n.Bridges[2].Status("").MapVersion == later.Map.Version })
	changeMap(t, later, replaceIssuer)
	testnet.Eventually(t, "the grant is withdrawn", func() bool {
		return len(eve.frames) > 0 && (<-eve.frames).GetRejected().GetWithdrawn()
	})
	if _, welcomed := sayHello(t, n, "bridge-0", "eve", time.Now()); welcomed {
		t.Error("the user is admitted again")
	}
}

func TestABridgeFollowsTheMapWhileACopyOutsideItsDataFolderHangs(t *testing.T) {
	t.Parallel()
	n := startWithHangingMaps(t, func(config *bridge.Config, disk *hangingMaps) { config.SaveMap = disk.save })
	for range 2 {
		n = changeMap(t, n, func(m *netmap.Map) { m.Limits.UserMessageBurst++ })
		testnet.Eventually(t, "all bridges go by the map", func() bool {
			return !slices.ContainsFunc(n.Bridges, func(b *bridge.Bridge) bool { return b.Status("").MapVersion != n.Map.Version })
		})
	}
}
