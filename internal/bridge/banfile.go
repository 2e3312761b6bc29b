package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

// banFileName ends in its format's number.
const banFileName = "revocations.1"

// banFile has a line for each ban: its checksum and its frame's form, in hexadecimal. A line that is torn
// or damaged is passed over, since the bridge fetches what it lacks before it admits anyone.
type banFile struct {
	fs  vfs.FS
	dir string
	mu  sync.Mutex
}

func (f *banFile) path(dir string) string { return f.fs.PathJoin(dir, banFileName) }

func (f *banFile) read() (bans []*wire.Ban, err error) {
	file, err := f.fs.Open(f.path(f.dir))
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

// add returns once the bans are on disk.
func (f *banFile) add(bans []*wire.Ban) error { return f.addIn(f.dir, bans) }

func (f *banFile) addIn(dir string, bans []*wire.Ban) error {
	if len(bans) == 0 {
		return nil
	}
	var text []byte
	for _, ban := range bans {
		raw, _ := ban.MarshalVT()
		text = fmt.Appendf(text, "\n%08x %x", crc32.ChecksumIEEE(raw), raw)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	file, err := f.fs.OpenReadWrite(f.path(dir), vfs.WriteCategoryUnspecified)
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
	folder, err := f.fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (f *banFile) copyTo(dir string) error {
	bans, err := f.read()
	return errors.Join(err, f.addIn(dir, bans))
}
