package store

import "github.com/cockroachdb/pebble/v2/vfs"

// OpenDir makes a failed sync of the database's folder a failure of the disk. Pebble would panic.
func (d *sharedDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if ofBackup := d.PathBase(name) != databaseName || d.PathBase(d.PathDir(name)) == draftName; err != nil || ofBackup {
		return dir, err
	}
	return databaseDir{dir, d.events}, nil
}

type databaseDir struct {
	vfs.File
	events *events
}

func (d databaseDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.events.Fatalf("%v", err)
	}
	return nil
}
