package store

import (
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// leastReserve is what a refill leaves of a full disk, for flushes and compactions.
const leastReserve = 256 << 20

// HasReserve reports whether a disk that counts as full can still spare room for a refill.
func (f *Folder) HasReserve() bool {
	usage, err := f.fs.GetDiskUsage(f.dir)
	return err == nil && usage.AvailBytes >= leastReserve
}

const (
	// purgeSlack is what a purge leaves free, since a write to the log that fails ends the bridge.
	purgeSlack = 32 << 20
	// PurgeStepBytes is room for a step that writes to the database: a batch, and a flush.
	PurgeStepBytes = 32 << 20
)

// HasRoomToPurge reports whether a purge may write so much before it frees as much. The reserve is kept for that too.
func (f *Folder) HasRoomToPurge(bytes int) bool {
	return freeBytes(f.fs, f.dir) >= purgeSlack+uint64(bytes)
}

// freeBytes takes a disk that does not say for endless.
func freeBytes(files vfs.FS, dir string) uint64 {
	usage, err := files.GetDiskUsage(dir)
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
}

// takenRoom is what compactions have written since none last ran. One that fills the disk merely fails, but a
// write to the log in that moment ends the bridge.
type takenRoom struct {
	compactions atomic.Int64
	bytes       atomic.Uint64
}

// tooMuchOf reports whether compactions must begin no further table. Even of the last of a disk they may take half,
// since nothing else frees any.
func (t *takenRoom) tooMuchOf(files vfs.FS, dir string) bool {
	return freeBytes(files, dir) < min(t.bytes.Load(), leastReserve/2)
}

type takingFile struct {
	vfs.File
	taken *takenRoom
}

func (f takingFile) Write(p []byte) (int, error) {
	f.taken.bytes.Add(uint64(len(p)))
	return f.File.Write(p)
}
