package bridgenode

import (
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// SyncDelayVariable may name a file. While that has a duration in it, each sync of the bridge's disk takes so much longer.
const SyncDelayVariable = "SHARDLINE_LAB_SYNC_DELAY"

func withSyncDelay(disk vfs.FS) vfs.FS {
	file := os.Getenv(SyncDelayVariable)
	if file == "" {
		return disk
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			text, _ := os.ReadFile(file)
			delay, _ := time.ParseDuration(string(text))
			time.Sleep(delay)
		}
		return nil
	}))
}
