package store

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A disk counts as slow for slowTime after the log has taken slowSync to sync.
	slowSync = 100 * time.Millisecond
	slowTime = 30 * time.Second
	// leastPiece is about 30 ms of a disk that takes 4 MiB/s.
	leastPiece = 128 << 10
)

// sharedDisk keeps flushes and compactions from holding up Pebble's log on a slow disk. Left alone they
// keep 512 KiB in the disk's queue, and a sync of the log waits behind that several times.
//
// So a table is synced piece by piece. A piece is as large as what the log has written since the last,
// or the memtables would fill faster than they are flushed, until Pebble stopped all writes.
type sharedDisk struct {
	vfs.FS
	events    *events
	logged    atomic.Int64
	slowUntil atomic.Pointer[time.Time]

	// naming is held while a log is reused, emptied or removed.
	naming sync.Mutex
	// undeleted has the names of files that are of no use, and may hold deleted text.
	undeleted sync.Map
	// keeping puts removals off until the database has shown that it is whole. After damage in the manifest or in a log,
	// Pebble takes files for obsolete that have the only copy of some writes.
	keeping atomic.Bool
	// puttingOff is held while keeping is acted on or ended, so that no name is listed after the start has removed those.
	puttingOff sync.Mutex
	// backup is the context of the one that is being written, or nil.
	backup atomic.Pointer[context.Context]
	// late is set while that backup's checkpoint is made.
	late atomic.Pointer[lateCopies]
}

func (d *sharedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if backup := d.backup.Load(); backup != nil && d.isDraft(d.PathDir(name)) && (*backup).Err() != nil {
		return nil, (*backup).Err()
	}
	compacts := category == "pebble-compaction"
	if compacts && d.events.taken.tooMuchOf(d.FS, d.PathDir(name)) {
		return nil, &fs.PathError{Op: "compact into", Path: name, Err: syscall.ENOSPC}
	}
	file, err := d.FS.Create(name, category)
	if compacts && err == nil {
		file = takingFile{file, &d.events.taken}
	}
	return d.watch(name, file, err)
}

// ReuseForWrite gives every log a new file. After a crash Pebble reads on behind the last write, where an older log's
// payload could pass for the next. See journal/bugs/disks-payload-forges-erasure.md.
func (d *sharedDisk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.naming.Lock()
	defer d.naming.Unlock()
	if err := d.FS.Remove(from); err != nil {
		return nil, err
	}
	return d.Create(to, category)
}

func (d *sharedDisk) Remove(name string) error {
	holdsWrites := strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log")
	if holdsWrites && d.putOff(name) {
		return nil
	}
	if strings.HasSuffix(name, ".log") {
		d.naming.Lock()
		defer d.naming.Unlock()
	}
	err := d.FS.Remove(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && holdsWrites {
		d.undeleted.Store(name, true)
	}
	return err
}

func (d *sharedDisk) putOff(name string) bool {
	d.puttingOff.Lock()
	defer d.puttingOff.Unlock()
	keeping := d.keeping.Load()
	if keeping {
		d.undeleted.Store(name, true)
	}
	return keeping
}

func (d *sharedDisk) stopKeeping() {
	d.puttingOff.Lock()
	defer d.puttingOff.Unlock()
	d.keeping.Store(false)
}

// Link makes Pebble copy all but a spare's tables. A backup of hard links would share any damage with the live tables.
func (d *sharedDisk) Link(from, to string) error {
	if dir := d.PathDir(from); strings.HasPrefix(d.PathBase(dir), sparePrefix) && d.PathDir(dir) == d.PathDir(to) {
		return d.FS.Link(from, to)
	} else if late := d.late.Load(); late != nil && d.isDraft(d.PathDir(to)) {
		return late.add(d.FS, from, to)
	}
	return errors.ErrUnsupported
}

func (d *sharedDisk) Unwrap() vfs.FS { return d.FS }

func (d *sharedDisk) watch(name string, file vfs.File, err error) (vfs.File, error) {
	if strings.HasSuffix(name, ".log") && d.isLive(d.PathDir(name)) {
		file, err = vitalFile{file, d.events}, d.events.mustSucceed(err)
	}
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(name, ".log"):
		return logFile{file, d}, nil
	case strings.HasSuffix(name, ".sst"):
		return &tableFile{File: file, disk: d, room: leastPiece, logged: d.logged.Load()}, nil
	}
	return file, nil
}

func (d *sharedDisk) slow() bool {
	until := d.slowUntil.Load()
	return until != nil && time.Now().Before(*until)
}

type logFile struct {
	vfs.File
	disk *sharedDisk
}

func (f logFile) Write(p []byte) (int, error) {
	f.disk.logged.Add(int64(len(p)))
	return f.File.Write(p)
}

// Preallocate does nothing. It makes syncs no faster, and would take a memtable's size for each of six logs.
func (logFile) Preallocate(int64, int64) error { return nil }

func (f logFile) SyncData() error {
	began := time.Now()
	err := f.File.SyncData()
	if time.Since(began) > slowSync {
		f.disk.slowUntil.Store(new(time.Now().Add(slowTime)))
	}
	return err
}

type tableFile struct {
	vfs.File
	disk *sharedDisk
	// room is what is left of this piece, and logged the disk's count when that began.
	room, logged int64
}

func (f *tableFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.room -= int64(n); err != nil || f.room > 0 {
		return n, err
	}
	if f.disk.slow() {
		err = f.SyncData()
	}
	logged := f.disk.logged.Load()
	f.room, f.logged = max(logged-f.logged, leastPiece), logged
	return n, err
}
