// Package banfile keeps revocations on disk, a line for each: its checksum and its frame's form, in hexadecimal.
// A line that is torn or damaged is passed over, since a bridge fetches what it lacks before it admits anyone.
// An operator's folder fetches from nobody, so the commands ask for such lines.
package banfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Name is that of the file in a data folder, and follows a map's name and a dot for the one beside it. It ends in the format's number.
const Name = "revocations.1"

// completeLine has no checksum, so a release that does not know it passes over it.
const completeLine = "\nwhole"

// File is one such file, which need not exist yet. Within a process it takes one writer at a time.
type File struct {
	FS   vfs.FS
	Path string
	// lockPath is set for a file that other processes write too.
	lockPath string
}

// Beside returns the file that lies beside a map. A bridge may share it with the operator's commands.
func Beside(mapFile string) File { return File{vfs.Default, mapFile + "." + Name, mapFile + ".lock"} }

// In returns the file in a data folder.
func In(disk vfs.FS, dir string) File { return File{FS: disk, Path: disk.PathJoin(dir, Name)} }

// BackupsCopy returns the second file of a backup, which lies among those of its database. A backup without revocations
// has no file, so nothing would show that its only one had been lost.
func BackupsCopy(disk vfs.FS, dir string) File { return In(disk, disk.PathJoin(dir, "db")) }

// Read returns the bans that are whole.
func (f File) Read() ([]*wire.Ban, error) {
	bans, _, err := f.Recall()
	return bans, err
}

// Recall is Read, and says whether the file has been marked by Complete.
func (f File) Recall() (bans []*wire.Ban, complete bool, err error) {
	text, err := f.text()
	for line := range bytes.Lines(text) {
		if ban, _ := parseLine(line); ban != nil {
			bans = append(bans, ban)
		}
	}
	return bans, bytes.Contains(text, []byte(completeLine)), err
}

// DamagedLines returns the numbers, from 1, of the lines that may have held a ban which Read leaves out.
func (f File) DamagedLines() (numbers []int, _ error) {
	text, err := f.text()
	for i, line := range bytes.Split(text, []byte("\n")) {
		line = bytes.TrimSpace(line)
		if _, alone := parseLine(line); !alone && len(line) > 0 && string(line) != completeLine[1:] {
			numbers = append(numbers, i+1)
		}
	}
	return numbers, err
}

func (f File) text() ([]byte, error) {
	file, err := f.FS.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	return text, errors.Join(err, file.Close())
}

// parseLine returns the ban with which a line begins, or nil. It is not alone if damage has taken the line break after it.
func parseLine(line []byte) (_ *wire.Ban, alone bool) {
	var sum uint32
	var raw []byte
	ban := new(wire.Ban)
	if _, err := fmt.Sscanf(string(line), "%x %x", &sum, &raw); err != nil || sum != crc32.ChecksumIEEE(raw) || ban.UnmarshalVTUnsafe(raw) != nil {
		return nil, false
	}
	return ban, len(line) == 2*crc32.Size+1+2*len(raw)
}

// Add returns once the bans are on disk.
func (f File) Add(bans []*wire.Ban) error {
	if len(bans) == 0 {
		return nil
	}
	return f.alone(func() error { return f.append(linesOf(bans)) })
}

// Complete adds all that a bridge holds and then a mark, unless the file has that. It tells the file from that of
// a bridge which has lost its bans, or has only a backup's.
func (f File) Complete(all func() []*wire.Ban) error {
	if _, complete, err := f.Recall(); err != nil || complete {
		return err
	}
	if err := f.Add(all()); err != nil {
		return err
	}
	return f.alone(func() error { return f.append([]byte(completeLine)) })
}

// Trim rewrites the file without repeats and the bans that had ended by a time, once those are most of it.
func (f File) Trim(endedByMs int64) error {
	return f.alone(func() error { return f.trim(endedByMs) })
}

func (f File) alone(write func() error) error {
	if f.lockPath == "" {
		return write()
	}
	lock := flock.New(f.lockPath)
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(write(), lock.Close())
}

func (f File) trim(endedByMs int64) error {
	stored, complete, err := f.Recall()
	kept := new(bans.Set).Add(stored, endedByMs)
	if err != nil || 2*len(kept) >= len(stored) {
		return err
	}
	text, draft := linesOf(kept), File{FS: f.FS, Path: f.Path + ".new"}
	if complete {
		text = append(text, completeLine...)
	}
	if err := f.FS.RemoveAll(draft.Path); err != nil {
		return err
	}
	if err := draft.append(text); err != nil {
		return err
	}
	if err := f.FS.Rename(draft.Path, f.Path); err != nil {
		return err
	}
	return f.syncName()
}

func linesOf(bans []*wire.Ban) (text []byte) {
	for _, ban := range bans {
		raw, _ := ban.MarshalVT()
		text = fmt.Appendf(text, "\n%08x %x", crc32.ChecksumIEEE(raw), raw)
	}
	return text
}

func (f File) append(text []byte) error {
	file, err := f.FS.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(text, info.Size())
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.syncName()
}

func (f File) syncName() error {
	folder, err := f.FS.OpenDir(f.FS.PathDir(f.Path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
