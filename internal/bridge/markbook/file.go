package markbook

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
)

// A file has a record for each shard, and is overwritten in place. No record lies across two sectors, so a power cut tears none.
const (
	markBytes   = 28
	recordBytes = markBytes + crc32.Size
)

// checksum also covers the network and the shard, which are not stored.
func checksum(mark []byte, network identity.Key, shard uint32) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(binary.BigEndian.AppendUint32(network[:], shard)), crc32.IEEETable, mark)
}

func encode(byShard []marks.Mark, network identity.Key) []byte {
	content := make([]byte, 0, len(byShard)*recordBytes)
	for shard, mark := range byShard {
		content = binary.BigEndian.AppendUint32(content, mark.Epoch)
		for _, number := range [...]uint64{mark.Term, mark.Index, mark.TermStart} {
			content = binary.BigEndian.AppendUint64(content, number)
		}
		content = binary.BigEndian.AppendUint32(content, checksum(content[len(content)-markBytes:], network, uint32(shard)))
	}
	return content
}

// intact returns the bytes at an offset if their checksum follows them, or else nil.
func intact(content []byte, offset, size int, network identity.Key, shard uint32) []byte {
	record := content[min(offset, len(content)):]
	if len(record) < size+crc32.Size || binary.BigEndian.Uint32(record[size:]) != checksum(record[:size], network, shard) {
		return nil
	}
	return record[:size]
}

// decode returns no mark unless the shard's record is intact.
func decode(content []byte, network identity.Key, shard uint32) marks.Mark {
	record := intact(content, int(shard)*recordBytes, markBytes, network, shard)
	if record == nil {
		return marks.Mark{}
	}
	number := binary.BigEndian.Uint64
	return marks.Mark{Epoch: binary.BigEndian.Uint32(record), Term: number(record[4:]), Index: number(record[12:]), TermStart: number(record[20:])}
}

// Place is where a file lies. Without a Path there is none.
type Place struct {
	FS       vfs.FS
	Path     string
	ReadOnly bool
}

type file struct {
	Place
	synced bool
	logger *slog.Logger
	// handle is nil before the first write, and after a failure.
	handle  vfs.File
	failing bool
}

func (f *file) read() (content []byte) {
	if f.Path == "" {
		return nil
	}
	handle, err := f.FS.Open(f.Path)
	if err == nil {
		content, err = io.ReadAll(handle)
		err = errors.Join(err, handle.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Error("the marks cannot be read", "file", f.Path, "error", err)
	}
	return content
}

func (f *file) write(content []byte) {
	if f.Path == "" || f.ReadOnly {
		return
	}
	err := f.overwrite(content)
	if err != nil {
		f.close()
	}
	if err != nil && !f.failing {
		f.logger.Error("the marks cannot be stored, so after a restart this bridge may not show that a shard has gone back", "file", f.Path, "error", err)
	}
	f.failing = err != nil
}

func (f *file) overwrite(content []byte) error {
	if f.handle == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	// A vfs.File may change what it is given.
	if _, err := f.handle.WriteAt(bytes.Clone(content), 0); err != nil || !f.synced {
		return err
	}
	return f.handle.SyncData()
}

func (f *file) open() error {
	handle, err := f.FS.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.handle = handle
	folder, err := f.FS.OpenDir(f.FS.PathDir(f.Path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (f *file) close() {
	if f.handle != nil {
		_ = f.handle.Close() // What counts has been synced.
	}
	f.handle = nil
}
