package bridge_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/test/rig/testnet"
)

// slowStart holds up each seat's start, as a long log does.
type slowStart struct{ vfs.FS }

func (s slowStart) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	time.Sleep(200 * time.Millisecond)
	return s.FS.GetDiskUsage(path)
}

func TestABridgeWithDamagedDataBesideItsOwnStartsHoweverSlowly(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Config{Shards: 4, Bridges: 3})
	n.Restart(t, 0, func(config *bridge.Config) {
		if config.FS = (slowStart{vfs.Default}); os.Mkdir(filepath.Join(config.Dir, "damaged-1"), 0o700) != nil {
			t.Fatal("cannot make the folder")
		}
	})
	testnet.Eventually(t, "the bridge is served", func() bool { return n.Bridges[0].Served(0) })
}
