package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tightDisk is low until one of some files has gone.
type tightDisk struct {
	vfs.FS
	paths []string
}

func (d tightDisk) gone() []string {
	return slices.DeleteFunc(slices.Clone(d.paths), func(path string) bool { _, err := d.Stat(path); return err == nil })
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: uint64(len(d.gone())) << 31}, nil
}

func TestDamagedDataShedsWhatHasBeenRefilledFirstAndStopsOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	c, paths, holder := newShedCopy(t, false)
	for _, name := range []string{"ants", "bees"} {
		ok(c.Stage(0, name, must(holder.Page(name, 0, 2))))
	}
	var tables []AsideTable
	for _, path := range slices.Backward(paths) {
		if file := must(c.store.ReadAside(network, path)); file.OnlyRecords {
			tables = append(tables, file.AsideTable)
		}
	}
	disk := tightDisk{c.files, paths}
	if must((&Folder{fs: disk, dir: "/data"}).Shed(tables)); !slices.Equal(disk.gone(), paths[:1]) {
		t.Errorf("of %v, %v have gone", paths, disk.gone())
	}
}
