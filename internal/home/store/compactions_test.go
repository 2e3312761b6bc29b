package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// heldCompactions tells of a compaction that has begun, and lets none write until release is closed.
type heldCompactions struct {
	vfs.FS
	begun, release chan struct{}
}

func (h heldCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		select {
		case h.begun <- struct{}{}:
		default:
		}
		<-h.release
	}
	return h.FS.Create(name, category)
}

func TestAStartDoesNotWaitForACompaction(t *testing.T) {
	files := heldCompactions{vfs.NewMem(), make(chan struct{}, 1), make(chan struct{})}
	folder := must(Lock(files, "data"))
	options := tuned(files, newEvents(quiet, nil))
	options.DisableAutomaticCompactions = true
	db := must(pebble.Open("data/"+databaseName, options))
	for range 2 * options.L0CompactionThreshold {
		ok(db.Flush())
		ok(db.Set([]byte("key"), nil, pebble.Sync))
	}
	ok(db.Close())

	stuck := time.AfterFunc(10*time.Second, func() { close(files.release) })
	s := must(folder.Open(network, quiet))
	<-files.begun
	if stuck.Stop() {
		close(files.release)
	} else {
		t.Error("the start waited for the compaction")
	}
	ok(s.Close())
}
