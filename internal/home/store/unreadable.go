package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// reopenRest slows Pebble's count of a table's keys, which it tries again at once until the table opens.
const reopenRest = 20 * time.Millisecond

// Open makes a read that fails count as damage of its file, wherever Pebble meets it. That is how a bad sector shows.
func (d *sharedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, rotten := d.events.rotten.Load(d.PathBase(name)); rotten {
		time.Sleep(reopenRest)
	}
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return suspectFile{file}, nil
}

type suspectFile struct{ vfs.File }

func (f suspectFile) Read(p []byte) (int, error) { return asDamage(f.File.Read(p)) }

func (f suspectFile) ReadAt(p []byte, offset int64) (int, error) {
	return asDamage(f.File.ReadAt(p, offset))
}

// asDamage keeps only the words of an errno, which elsewhere means that the disk takes no writes.
func asDamage(n int, err error) (int, error) {
	if _, ofDisk := errors.AsType[syscall.Errno](err); ofDisk {
		err = fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	}
	return n, err
}
