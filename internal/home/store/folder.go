package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Folder is a locked data folder.
type Folder struct {
	// UncountedFile, if set, lies outside the folder. It keeps what a backup of a format without counts of posts lacks.
	UncountedFile string
	// Map returns the newest. A following backup needs none.
	Map func() *netmap.Map
	// Memory sizes the stores that are opened from then on.
	Memory memory.Budget
	// Halt must end the process, without waiting for any user of the store. It is called when a write has failed, after
	// which no call need return. The next start takes that for a crash. If Halt is nil, a panic ends the process.
	Halt func(cause error)

	fs   vfs.FS
	dir  string
	lock io.Closer
	// sectors outlasts the stores, and a scratch folder shares it.
	sectors *sectorWatch
	// following is set by LockFollowing.
	following bool
}

// Lock creates a data folder if need be, and keeps other bridges out of it.
func Lock(files vfs.FS, dir string) (*Folder, error) {
	if err := makeDurableDir(files, dir); err != nil {
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	lock, err := files.Lock(files.PathJoin(dir, "LOCK"))
	if _, unusable := errors.AsType[*fs.PathError](err); unusable {
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("data folder %s is in use by another bridge: %w", dir, err)
	}
	f := folderAt(files, dir)
	f.lock = lock
	return f, nil
}

func folderAt(files vfs.FS, dir string) *Folder {
	return &Folder{fs: files, dir: dir, sectors: newSectorWatch()}
}

func makeDurableDir(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) || files.PathDir(dir) == dir {
		return err
	}
	if err := makeDurableDir(files, files.PathDir(dir)); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(files, files.PathDir(dir))
}

func syncDir(files vfs.FS, dir string) error {
	handle, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// Close releases the folder.
func (f *Folder) Close() error { return f.lock.Close() }

func (f *Folder) halt(cause error) {
	if f.Halt == nil {
		panic(cause)
	}
	f.Halt(fmt.Errorf("data folder %s: %w", f.dir, cause))
}

// SetAside moves the closed database out of the way, and returns where to. It deletes nothing.
func (f *Folder) SetAside() (string, error) {
	aside, err := f.nextAside()
	if err != nil {
		return "", err
	}
	return aside, errors.Join(f.fs.Rename(f.fs.PathJoin(f.dir, databaseName), aside), syncDir(f.fs, f.dir))
}

func (f *Folder) nextAside() (string, error) {
	for n := 1; ; n++ {
		aside := f.fs.PathJoin(f.dir, fmt.Sprint(asidePrefix, n))
		if _, err := f.fs.Stat(aside); errors.Is(err, fs.ErrNotExist) {
			return aside, nil
		} else if err != nil {
			return "", err
		}
	}
}

// neverOpened reports whether a database's files are only what Pebble writes first, before it can take any
// data. A first start that is killed or meets a full disk leaves those.
func neverOpened(names []string) bool {
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		return name != "LOCK" && name != "MANIFEST-000001" && !strings.HasPrefix(name, "marker.format-version.")
	})
}

// HoldsDamaged is false only if no database that has been set aside is still there.
func (f *Folder) HoldsDamaged() bool {
	names, err := f.fs.List(f.dir)
	return err != nil || slices.ContainsFunc(names, isDamagedData)
}

func isDamagedData(name string) bool { return strings.HasPrefix(name, asidePrefix) }

// Space says how full the folder's disk is. The marks leave room for flushes and compactions.
func (f *Folder) Space() savepb.Space { return f.spaceAfter(0) }

func (f *Folder) spaceAfter(moreBytes uint64) savepb.Space {
	usage, err := f.fs.GetDiskUsage(f.dir)
	usage.AvailBytes -= min(moreBytes, usage.AvailBytes)
	switch mark := lowMark(usage.TotalBytes); {
	case err != nil || usage.AvailBytes >= mark:
		return savepb.Space_SPACE_AMPLE
	case usage.AvailBytes >= mark/2:
		return savepb.Space_SPACE_LOW
	}
	return savepb.Space_SPACE_EXHAUSTED
}
