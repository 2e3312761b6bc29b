package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// tableSyncs writes a table of 8 MiB some time after a sync of the log, and counts the table's syncs.
// During each of those the log writes loggedMeanwhile.
func tableSyncs(t *testing.T, logSync, later time.Duration, loggedMeanwhile int) (syncs int) {
	synctest.Test(t, func(*testing.T) {
		var log vfs.File
		disk := tuned(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, op.Kind):
			case op.Path == "1.log":
				time.Sleep(logSync)
			default:
				syncs++
				must(log.Write(make([]byte, loggedMeanwhile)))
			}
			return nil
		})), nil).FS
		log = must(disk.Create("1.log", vfs.WriteCategoryUnspecified))
		ok(log.SyncData())
		time.Sleep(later)
		table := must(disk.Create("2.sst", vfs.WriteCategoryUnspecified))
		for range 256 {
			must(table.Write(make([]byte, 32<<10)))
		}
	})
	return syncs
}

func TestTablesGoToASlowDiskInPiecesThatKeepUpWithTheLog(t *testing.T) {
	for name, test := range map[string]struct {
		logSync, later  time.Duration
		loggedMeanwhile int
		syncs           int
	}{
		"a quick disk":                {10 * time.Millisecond, 0, 0, 0},
		"a slow disk":                 {200 * time.Millisecond, 0, 1000, 64},
		"a slow disk with a busy log": {200 * time.Millisecond, 0, 1 << 20, 8},
		"a disk that was slow once":   {200 * time.Millisecond, time.Minute, 0, 0},
	} {
		if syncs := tableSyncs(t, test.logSync, test.later, test.loggedMeanwhile); syncs != test.syncs {
			t.Errorf("%s: %d syncs, want %d", name, syncs, test.syncs)
		}
	}
}
