package store

import "github.com/cockroachdb/pebble/v2/vfs"

// vitalFile is the live database's folder, or its write-ahead log. Any failure of those halts the store, where Pebble would panic.
type vitalFile struct {
	vfs.File
	events *events
}

// isLive tells the database's own folder from that of a backup, whose failure is only the backup's.
func (d *sharedDisk) isLive(dir string) bool {
	return d.PathBase(dir) == databaseName && !d.isDraft(dir)
}

func (d *sharedDisk) isDraft(dir string) bool {
	return d.PathBase(dir) == databaseName && d.PathBase(d.PathDir(dir)) == draftName
}

func (d *sharedDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil || !d.isLive(name) {
		return dir, err
	}
	return vitalFile{dir, d.events}, nil
}

func (f vitalFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.events.mustSucceed(err)
}

func (f vitalFile) Sync() error     { return f.events.mustSucceed(f.File.Sync()) }
func (f vitalFile) SyncData() error { return f.events.mustSucceed(f.File.SyncData()) }
func (f vitalFile) Close() error    { return f.events.mustSucceed(f.File.Close()) }
