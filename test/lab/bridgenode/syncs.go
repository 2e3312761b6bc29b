package bridgenode

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// timingFS counts and times the syncs of the files that are written.
type timingFS struct {
	vfs.FS
	syncs, syncUS atomic.Int64
}

func (fs *timingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.timed(fs.FS.Create(name, category))
}

func (fs *timingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.timed(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs *timingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.timed(fs.FS.ReuseForWrite(old, name, category))
}

func (fs *timingFS) timed(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timingFile{file, fs}, nil
}

func (fs *timingFS) count(began time.Time) {
	fs.syncs.Add(1)
	fs.syncUS.Add(time.Since(began).Microseconds())
}

type timingFile struct {
	vfs.File
	fs *timingFS
}

func (f *timingFile) Sync() error {
	defer f.fs.count(time.Now())
	return f.File.Sync()
}

func (f *timingFile) SyncData() error {
	defer f.fs.count(time.Now())
	return f.File.SyncData()
}
