package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble panics if it cannot sync its folder, or close or make a write-ahead log. Here those count as a failure of the disk.

func (e *events) dieOf(err error) {
	if err != nil {
		e.Fatalf("%v", err)
	}
}

// isDatabase is false of a backup's copy, whose failure is only the backup's.
func (d *sharedDisk) isDatabase(dir string) bool {
	return d.PathBase(dir) == databaseName && d.PathBase(d.PathDir(dir)) != draftName
}

func (d *sharedDisk) isLiveLog(name string) bool {
	return strings.HasSuffix(name, ".log") && d.isDatabase(d.PathDir(name))
}

func (d *sharedDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil || !d.isDatabase(name) {
		return dir, err
	}
	return vitalFile{dir, d.events}, nil
}

// vitalFile is one whose failure ends the store.
type vitalFile struct {
	vfs.File
	events *events
}

func (f vitalFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.events.dieOf(err)
	return n, nil
}

func (f vitalFile) Sync() error     { return f.orDie(f.File.Sync()) }
func (f vitalFile) SyncData() error { return f.orDie(f.File.SyncData()) }
func (f vitalFile) Close() error    { return f.orDie(f.File.Close()) }

func (f vitalFile) orDie(err error) error {
	f.events.dieOf(err)
	return nil
}
