package operate

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// loseMaps leaves a bridge's data with only the version of its map, as an earlier release's store or backup can be.
func loseMaps(t *testing.T) func(*bridge.Config) {
	return func(config *bridge.Config) {
		disk := config.FS
		if disk == nil {
			disk = vfs.Default
		}
		db, err := pebble.Open(disk.PathJoin(config.Dir, "db"), &pebble.Options{FS: disk, ErrorIfNotExists: true})
		check(t, err)
		check(t, errors.Join(db.Delete([]byte("!map"), pebble.Sync), db.Close(), disk.Remove(disk.PathJoin(config.Dir, "maps"))))
		config.Notes = ""
	}
}

func TestAHigherVersionFromAnOldFolderDoesNotMakeUpForALostMap(t *testing.T) {
	t.Parallel()
	keepForEver := func(m *netmap.Map) error { m.Limits.RetentionSeconds, m.RestatesRetention = 0, true; return nil }
	for _, restated := range []bool{false, true} {
		running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), func(string) {}
		right := folderOf(t, running, keepForEver)
		old := folderOf(t, running, func(m *netmap.Map) error { m.Version, m.Bridges[0].Zone = right.Map.Version+1, "later"; return nil })
		running.Map = right.Map
		running.Restart(t, 0)
		running.AwaitReady(t)
		peer := running.Peer(t)
		_, err := peer.Send(t.Context(), "club", nil)
		check(t, errors.Join(err, peer.Close()))
		for _, change := range []func(*bridge.Config){loseMaps(t), func(*bridge.Config) {}} {
			running.Map = old.Map
			for _, b := range running.Bridges {
				check(t, b.Close())
			}
			for i := range running.Bridges {
				running.Restart(t, i, change)
			}
			survey, err := old.Survey(t.Context(), "")
			check(t, err)
			if err := old.Force(t.Context(), survey, Force([]uint32{0}, []string{"bridge-0"}), say); err == nil || !strings.Contains(err.Error(), "has seen map version") {
				t.Fatalf("a force from the old folder gave %v", err)
			}
			if running.Bridges[0].Status("").Admitting {
				t.Fatal("the bridge admits peers by the old map")
			}
		}
		if restated {
			err = old.Change(t.Context(), keepForEver, say)
		} else {
			_, err = right.Publish(t.Context())
		}
		check(t, err)
		running.AwaitReady(t)
	}
}
