package store

import (
	"path/filepath"
	"sync/atomic"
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
	options := tuned(files, newEvents(quiet))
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

// This is expected to fail. Only the wait is excused, and it must end with the mending.
func TestATableThatWaitsForItsMendingHoldsUpNoOtherShardsPurge(t *testing.T) {
	t.Parallel()
	const secret, tries = "another shard's secret", 20
	p := newPair(t)
	bad := p.table(kindRecord, "ants", "club", "zoo")
	for range 8 {
		p.table(kindRecord, "ants", "club", "zoo")
	}
	p.restart(60, nil, bad)
	p.store.scrubNow(filepath.Base(bad))
	shard, _, err := p.store.Load(p.number + 1)
	ok(err)
	other := &seat{Shard: shard}
	id := other.save("club", "a", []byte(secret))
	ok(p.store.db.Flush())
	other.commit(deletion(other.last+1, "ada", false, id))
	other.forgetLog()

	var purged atomic.Bool
	go func() { purged.Store(p.store.Purge(t.Context(), must(p.store.Residue())) == nil) }()
	goneWithoutRests := func() bool {
		p.store.events.compactions.allow()
		return purged.Load() && len(p.holders(secret)) == 0
	}
	await(t, "the purge, or many failures", func() bool { return goneWithoutRests() || p.store.db.Metrics().Compact.FailedCount >= tries })
	heldUp := len(p.holders(secret)) > 0
	p.mendAll()
	await(t, "the text to go after the mending", goneWithoutRests)
	if !heldUp {
		t.Fatal("the bug of journal/bugs/store-unmended-table-stops-compactions.md has not shown")
	}
	t.Skipf("expected to fail, see journal/bugs/store-unmended-table-stops-compactions.md: the text outlasted %d compactions", tries)
}
