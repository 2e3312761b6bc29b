package fault

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk keeps a file's writes in the process until they are synced, so killing it is a power cut.
type disk struct {
	vfs.FS
	node *Node
}

func (d disk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, node: d.node}, nil
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(from, to, category))
}

func (d disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if free := d.node.get().FreeBytes; free > 0 {
		usage.AvailBytes = free
	}
	return usage, err
}

type file struct {
	vfs.File
	node     *Node
	unsynced []byte
	// written counts the file's bytes, and the device will have taken the first queued of them at takenAt.
	written, queued int64
	takenAt         time.Time
}

func (f *file) Write(p []byte) (int, error) {
	if f.node.get().NoSpace {
		return 0, syscall.ENOSPC
	}
	f.unsynced, f.written = append(f.unsynced, p...), f.written+int64(len(p))
	return len(p), nil
}

func (f *file) flush() error {
	_, err := f.File.Write(f.unsynced)
	f.unsynced = f.unsynced[:0]
	return err
}

func (f *file) syncTime() time.Duration {
	c := f.node.get()
	if c.SyncBytesPerSecond == 0 {
		return c.SyncTime
	}
	return c.SyncTime + time.Duration(len(f.unsynced))*time.Second/time.Duration(c.SyncBytesPerSecond)
}

func (f *file) Sync() error {
	for began := time.Now(); time.Since(began) < f.syncTime(); {
		time.Sleep(poll)
	}
	for range syncTrips {
		f.queueThrough(f.written)
		time.Sleep(time.Until(f.takenAt))
	}
	return errors.Join(f.flush(), f.File.SyncData())
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises nothing. As on Linux, it waits for the last such call's bytes and then queues its own.
func (f *file) SyncTo(offset int64) (bool, error) {
	time.Sleep(time.Until(f.takenAt))
	f.queueThrough(offset)
	return false, nil
}

func (f *file) queueThrough(offset int64) {
	bytes := max(offset-f.queued, 0)
	f.queued += bytes
	if rate := f.node.get().DiskBytesPerSecond; rate > 0 {
		f.takenAt = f.node.device.queue(bytes, rate)
	}
}

func (f *file) Close() error { return errors.Join(f.flush(), f.File.Close()) }
