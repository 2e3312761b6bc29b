package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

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
		return standing{}, cmp.Or(err, errGarbledScratch)
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(data[nameEnd+markBytes+8*i:]) }
	head, _ := decodeMark(data[nameEnd : nameEnd+markBytes])
	st := standing{string(data[1:nameEnd]), head, tally{number(0), number(1)}, number(2), number(3)}
	_, err = from.Discard(len(data))
	return st, err
}

// standings is a list of those.
type standings struct{ scratch }

func (l *standings) add(st standing) error {
	l.unwritten = st.appendTo(l.unwritten)
	return l.spill()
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
