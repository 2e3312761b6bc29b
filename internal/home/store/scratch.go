package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errGarbledScratch = errors.New("a scratch file is garbled")

// scratch is written once and then read in order. Beyond mostBytes it goes to a file without a name, if the disk has room.
type scratch struct {
	folder    *Folder
	mostBytes int
	file      vfs.File
	// unwritten is appended to, before each spill.
	unwritten []byte
	// unspilt is how much of that found no room on the disk.
	unspilt int
}

func (l *scratch) spill() (err error) {
	if len(l.unwritten) < l.unspilt+l.mostBytes {
		return nil
	}
	// A full disk is when its shards most need another copy, and its last room is for the log.
	if freeBytes(l.folder.fs, l.folder.dir) < leastReserve {
		l.unspilt = len(l.unwritten)
		return nil
	}
	if l.file == nil {
		path := l.folder.fs.PathJoin(l.folder.dir, fmt.Sprintf("refill-%x", rand.Uint64()))
		if l.file, err = l.folder.fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = l.folder.fs.Remove(path)
		}
	}
	if err == nil {
		_, err = l.file.Write(l.unwritten)
	}
	l.unwritten, l.unspilt = l.unwritten[:0], 0
	return err
}

func (l *scratch) read() *bufio.Reader {
	if l.file == nil {
		return bufio.NewReader(bytes.NewReader(l.unwritten))
	}
	return bufio.NewReader(io.MultiReader(io.NewSectionReader(l.file, 0, math.MaxInt64), bytes.NewReader(l.unwritten)))
}

func (l *scratch) close() {
	if l.file != nil {
		_ = l.file.Close()
	}
}
