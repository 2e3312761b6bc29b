package store

import (
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const crampedTables, crampedTableBytes = 24, 64 << 10

// crampedDisk has room for only so many bytes of tables.
type crampedDisk struct {
	vfs.FS
	room   atomic.Int64
	filled atomic.Bool
}

func (d *crampedDisk) free() int64 {
	free := d.room.Load()
	names, _ := d.List("/data/db")
	for _, name := range names {
		if info, err := d.Stat("/data/db/" + name); err == nil && strings.HasSuffix(name, ".sst") {
			free -= info.Size()
		}
	}
	return max(free, 0)
}

func (d *crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: uint64(d.free())}, nil
}

func (d *crampedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || category != "pebble-compaction" {
		return file, err
	}
	return crampedFile{file, d}, nil
}

type crampedFile struct {
	vfs.File
	disk *crampedDisk
}

func (f crampedFile) Write(p []byte) (int, error) {
	if f.disk.free() < int64(len(p)) {
		f.disk.filled.Store(true)
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

// cramped has a table for each key, a newer one above it that deletes a secret, and room for half as many again.
func cramped(t *testing.T, key func(s *seat, i int) []byte) (*seat, *crampedDisk) {
	disk := &crampedDisk{FS: vfs.NewMem()}
	disk.room.Store(math.MaxInt64)
	s := open(t, disk, "/data")
	db := s.store.db
	for i := range crampedTables {
		kept, secret := key(s, i), append(key(s, i), 0)
		ok(errors.Join(db.Set(kept, make([]byte, crampedTableBytes), nil), db.Set(secret, []byte("a secret"), nil)))
		ok(db.Compact(t.Context(), kept, secret, false))
	}
	for i := range crampedTables {
		ok(errors.Join(db.Delete(append(key(s, i), 0), nil), db.Flush()))
	}
	disk.room.Store(crampedTables * crampedTableBytes * 3 / 2)
	return s, disk
}

func TestAPurgeNeedsLessRoomThanItsPeriodTakes(t *testing.T) {
	t.Parallel()
	s, disk := cramped(t, func(s *seat, i int) []byte { return s.recordKey(1, "club", uint64(i)) })
	ok(s.repair(func(batch *pebble.Batch) error { s.noteResidue(batch, 1); return nil }))
	// Pebble removes a piece's input in its own time, so the next may have to be tried again.
	await(t, "the purge", func() bool {
		s.store.events.compactions.allow()
		return s.store.Purge(t.Context(), must(s.store.Residue())) == nil
	})
	await(t, "the text to go", func() bool { return len((&pair{seat: s, t: t, files: disk.FS.(*vfs.MemFS)}).holders("a secret")) == 0 })
}

func TestACompactionThatCannotFitStopsBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	s, disk := cramped(t, func(s *seat, i int) []byte { return s.recordKey(period(i), "club", 1) })
	from, to := s.bounds(kindRecord)
	if err := s.store.db.Compact(t.Context(), from, to, false); !errors.Is(err, syscall.ENOSPC) || disk.filled.Load() {
		t.Errorf("the compaction ended with %v, and filled the disk: %t", err, disk.filled.Load())
	}
}
