package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Whoever reads a file past Pebble goes on to delete it, or to give up what it did not show. A read that fails must therefore
// never pass for "nothing there". So there is one reader, whose answer is whole, damaged for good, or not known yet.

const (
	sectorBytes = 4 << 10
	// sectorPatience is how long a sector must be unreadable before it counts as lost.
	sectorPatience = 2 * time.Minute
)

// ErrMayComeBack marks a reading of which nothing may be concluded.
var ErrMayComeBack = errors.New("cannot be read, and may come back")

// reading is a file's content, with zeros for the sectors at the unread offsets.
type reading struct {
	data   []byte
	unread []int
}

// checkMostlyRead keeps a file from being replaced or deleted while its fault looks more like the disk's.
func (r reading) checkMostlyRead(path string) error {
	if len(r.unread)*sectorBytes > len(r.data)/2 {
		return fmt.Errorf("most of %s cannot be read", path)
	}
	return nil
}

// readRaw leaves a sector unread without an error only once it is lost. With ErrMayComeBack, it returns what it could read.
func (f *Folder) readRaw(path string) (reading, error) {
	r, err := readSectors(f.fs, path)
	if errors.Is(err, syscall.EIO) {
		r.unread = []int{0}
	} else if err != nil {
		return r, err
	}
	if !f.sectors.areLost(path, r.unread, time.Now()) {
		return r, fmt.Errorf("%d sectors of %s %w", len(r.unread), path, ErrMayComeBack)
	}
	return r, nil
}

func readSectors(files vfs.FS, path string) (r reading, _ error) {
	file, err := files.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return r, err
	}
	r.data = make([]byte, info.Size())
	if _, err = io.ReadFull(file, r.data); err == nil {
		return r, nil
	}
	for at := 0; at < len(r.data); at += sectorBytes {
		sector := r.data[at:min(at+sectorBytes, len(r.data))]
		if n, _ := file.ReadAt(sector, int64(at)); n < len(sector) {
			clear(sector[n:])
			r.unread = append(r.unread, at)
		}
	}
	return r, nil
}

// sectorWatch remembers since when each file's sectors have been unreadable.
type sectorWatch struct {
	patience time.Duration

	mu  sync.Mutex
	bad map[string]badSectors
	// revivals counts how often a file has shown sectors again that had counted as lost.
	revivals map[string]int
}

type badSectors struct {
	offsets []int
	since   time.Time
	// countedAsLost is set once a reader has gone on without some of them.
	countedAsLost bool
}

func newSectorWatch() *sectorWatch {
	return &sectorWatch{patience: sectorPatience, bad: map[string]badSectors{}, revivals: map[string]int{}}
}

// areLost takes the outcome of a reading, and reports whether every unread sector has been so for long enough.
func (w *sectorWatch) areLost(path string, unread []int, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.bad[path]
	if known.countedAsLost && !hasAll(unread, known.offsets) {
		w.revivals[path]++
	}
	if len(unread) == 0 {
		delete(w.bad, path)
		return true
	} else if !hasAll(known.offsets, unread) {
		known.since = now
	}
	lost := now.Sub(known.since) >= w.patience
	w.bad[path] = badSectors{unread, known.since, known.countedAsLost || lost}
	return lost
}

func (w *sectorWatch) revivalsOf(path string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revivals[path]
}

func hasAll(sorted, wanted []int) bool {
	return !slices.ContainsFunc(wanted, func(offset int) bool { _, has := slices.BinarySearch(sorted, offset); return !has })
}
