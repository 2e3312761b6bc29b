// Package banfile keeps revocations on disk, a line for each: its checksum and its frame's form, in hexadecimal.
// A line that is torn or damaged is passed over, since a bridge fetches what it lacks before it admits anyone.
package banfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Name is that of the file in a data folder, and follows a map's name and a dot for the one beside it. It ends in the format's number.
const Name = "revocations.1"

// File is one such file, which need not exist yet. It takes one writer at a time.
type File struct {
	FS   vfs.FS
	Path string
}

// Beside returns the file that lies beside a map.
func Beside(mapFile string) File { return File{vfs.Default, mapFile + "." + Name} }

// In returns the file in a data folder.
func In(disk vfs.FS, dir string) File { return File{disk, disk.PathJoin(dir, Name)} }

// Read returns the bans that are whole.
func (f File) Read() (bans []*wire.Ban, err error) {
	file, err := f.FS.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	for line := range bytes.Lines(text) {
		var sum uint32
		var raw []byte
		ban := new(wire.Ban)
		if _, err := fmt.Sscanf(string(line), "%x %x", &sum, &raw); err == nil && sum == crc32.ChecksumIEEE(raw) && ban.UnmarshalVTUnsafe(raw) == nil {
			bans = append(bans, ban)
		}
	}
	return bans, errors.Join(err, file.Close())
}

// Add returns once the bans are on disk.
func (f File) Add(bans []*wire.Ban) error {
	if len(bans) == 0 {
		return nil
	}
	var text []byte
	for _, ban := range bans {
		raw, _ := ban.MarshalVT()
		text = fmt.Appendf(text, "\n%08x %x", crc32.ChecksumIEEE(raw), raw)
	}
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
	folder, err := f.FS.OpenDir(f.FS.PathDir(f.Path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
