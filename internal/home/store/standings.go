package store

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
)

// standing is how far the receiver of a Refill has a channel.
type standing struct {
	name string
	// head and tally are those of its last mark.
	head  apply.Mark
	tally tally
	// It has staged, or has been sent, the records after stagedAfter through tip.
	stagedAfter, tip uint64
}

// standingBytes follow the name: the head, four numbers and a checksum.
const standingBytes = markBytes + 4*8 + crc32.Size

func (st standing) appendTo(data []byte) []byte {
	start := len(data)
	data = append(append(appendName(data, st.name), st.head.ID[:]...), st.head.Hash[:]...)
	for _, number := range [...]uint64{st.tally.others, st.tally.trailing, st.stagedAfter, st.tip} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
}

// readStanding returns one without a name at the end.
func readStanding(from *bufio.Reader) (standing, error) {
	nameBytes, err := from.Peek(1)
	if errors.Is(err, io.EOF) {
		return standing{}, nil
	} else if err != nil {
		return standing{}, err
	}
	nameEnd := 1 + int(nameBytes[0])
	data, err := from.Peek(nameEnd + standingBytes)
	if sumAt := len(data) - crc32.Size; err != nil || crc32.ChecksumIEEE(data[:sumAt]) != binary.BigEndian.Uint32(data[sumAt:]) {
		return standing{}, cmp.Or(err, errors.New("a refill's scratch file is garbled"))
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(data[nameEnd+markBytes+8*i:]) }
	head, _ := decodeMark(data[nameEnd : nameEnd+markBytes])
	st := standing{string(data[1:nameEnd]), head, tally{number(0), number(1)}, number(2), number(3)}
	_, err = from.Discard(len(data))
	return st, err
}

// standings is a list that is written once and then read in order. Beyond mostBytes it goes to a file without a name, if the disk has room.
type standings struct {
	folder    *Folder
	mostBytes int
	file      vfs.File
	unwritten []byte
	// unspilt is how much of that found no room on the disk.
	unspilt int
}

func (l *standings) add(st standing) (err error) {
	if l.unwritten = st.appendTo(l.unwritten); len(l.unwritten) < l.unspilt+l.mostBytes {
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

func (l *standings) read() *bufio.Reader {
	if l.file == nil {
		return bufio.NewReader(bytes.NewReader(l.unwritten))
	}
	return bufio.NewReader(io.MultiReader(io.NewSectionReader(l.file, 0, math.MaxInt64), bytes.NewReader(l.unwritten)))
}

func (l *standings) close() {
	if l.file != nil {
		_ = l.file.Close()
	}
}

// pairing goes through the channels of both ends of a Refill, in the order of their names.
type pairing struct {
	shard  *Shard
	theirs *bufio.Reader
	// waiting has been read and not yet visited, if it has a name.
	waiting standing
	// after is the last of this end's channels that has been visited.
	after string
}

// advance visits up to most names, with zeros for an end that lacks the channel. It reports whether there may be more.
func (p *pairing) advance(from moment, most int, visit func(standing, channel) error) (more bool, err error) {
	// passTheirs visits those of the other end's channels that come before a name, or all that are left for "".
	passTheirs := func(name string) (err error) {
		for ; most > 0 && err == nil; most-- {
			if p.waiting.name == "" {
				p.waiting, err = readStanding(p.theirs)
			}
			if p.waiting.name == "" || name != "" && p.waiting.name >= name {
				break
			}
			err, p.waiting = visit(p.waiting, channel{}), standing{}
		}
		return err
	}
	err = p.shard.eachChannelAfter(from, p.after, func(name string, c channel) (bool, error) {
		if err := passTheirs(name); err != nil || most == 0 {
			return false, err
		}
		st := standing{name: name}
		if p.waiting.name == name {
			st, p.waiting = p.waiting, standing{}
		}
		p.after, most = name, most-1
		return true, visit(st, c)
	})
	if err == nil {
		err = passTheirs("")
	}
	return most == 0, err
}
