package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestABackupSharesNoFileWithTheStore(t *testing.T) {
	dir := t.TempDir()
	s := open(t, vfs.Default, dir+"/data")
	s.save("club", "a", nil)
	ok(s.store.Backup(t.Context(), dir+"/backup"))
	tables := must(filepath.Glob(dir + "/backup/db/*.sst"))
	for _, table := range tables {
		if os.SameFile(must(os.Stat(table)), must(os.Stat(dir+"/data/db/"+filepath.Base(table)))) {
			t.Errorf("%s is a link to the live table", table)
		}
	}
	if len(tables) == 0 {
		t.Error("the backup has no table")
	}
}

// failingTables fails the tables that one kind of work makes, and counts its tries.
type failingTables struct {
	vfs.FS
	work  vfs.DiskWriteCategory
	err   error
	tries atomic.Int64
}

func (d *failingTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == d.work && strings.HasSuffix(name, ".sst") {
		d.tries.Add(1)
		return nil, d.err
	}
	return d.FS.Create(name, category)
}

// openMortal opens a store that is never closed, since it may halt.
func openMortal(files vfs.FS, halt func(error)) (*Store, error) {
	folder := must(Lock(files, "/data"))
	folder.Halt = halt
	return folder.Open(network, quiet)
}

// crowd leaves enough tables for a compaction, and passes on why the store has halted.
func crowd(files vfs.FS) <-chan error {
	halted := make(chan error, 1)
	s := must(openMortal(files, func(cause error) { halted <- cause }))
	go func() {
		for i := range 8 {
			ok(s.db.Set([]byte("key"), fmt.Append(nil, i), nil))
			ok(s.db.Flush())
		}
	}()
	return halted
}

func TestATableThatCannotBeWrittenIsFatal(t *testing.T) {
	for _, work := range []vfs.DiskWriteCategory{"pebble-memtable-flush", "pebble-compaction"} {
		files := &failingTables{FS: vfs.NewMem(), work: work, err: syscall.EIO}
		select {
		case <-crowd(files): //nolint:errcheck // Only its end matters here.
		case <-time.After(10 * time.Second):
			t.Errorf("%s: the store lives on after %d tries", work, files.tries.Load())
		}
	}
}

func TestAnyFailureOfTheLogHaltsTheStoreWithoutAPanic(t *testing.T) {
	for step, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "create": errorfs.OpCreate, "sync": errorfs.OpFileSyncData} {
		var failing atomic.Bool
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".log") && failing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		err := abrupt.Run(func(halt func(error)) error {
			s := must(openMortal(files, halt))
			failing.Store(true)
			return s.db.Flush()
		})
		if !errors.Is(err, errDead) {
			t.Errorf("after a failed %s, the store ended with %v", step, err)
		}
	}
}

func TestACompactionWithoutRoomWaits(t *testing.T) {
	t.Parallel()
	files := &failingTables{FS: vfs.NewMem(), work: "pebble-compaction", err: syscall.ENOSPC}
	halted := crowd(files)
	for files.tries.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	select {
	case cause := <-halted:
		t.Error(cause)
	case <-time.After(time.Second):
	}
	if tries := files.tries.Load(); tries > 5 {
		t.Errorf("%d tries in a second", tries)
	}
}

// smallDisk has 800 MiB, and counts the room that is set aside for files.
type smallDisk struct {
	vfs.FS
	reserved atomic.Int64
}

type reservingFile struct {
	vfs.File
	disk *smallDisk
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: 800 << 20}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return reservingFile{file, d}, err
}

func (f reservingFile) Preallocate(_, length int64) error {
	f.disk.reserved.Add(length)
	return nil
}

func TestLogsLeaveASmallDiskItsRoom(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir, files := t.TempDir(), &smallDisk{FS: vfs.Default}
	s := open(t, files, dir)
	for i := range 400 {
		s.save("club", fmt.Sprint(i), make([]byte, 128<<10))
	}
	taken := files.reserved.Load()
	for _, name := range must(filepath.Glob(dir + "/db/*.log")) {
		if info, err := os.Stat(name); err == nil {
			taken += info.Size()
		}
	}
	if taken > 50<<20 {
		t.Errorf("the logs take %d MiB", taken>>20)
	}
}
