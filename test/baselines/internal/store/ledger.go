package store

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type entry struct {
	seq      uint64
	checksum uint32
}

// ledger notes every acknowledged message, by channel.
type ledger struct {
	mutex    sync.Mutex
	channels map[string][]entry
}

func (l *ledger) note(channel string, seq uint64, payload []byte) {
	noted := entry{seq, crc32.Checksum(payload, castagnoli)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := l.channels[channel]
	place, _ := slices.BinarySearchFunc(entries, seq, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	l.channels[channel] = slices.Insert(entries, place, noted)
}

// reader expects the newest messages of a channel, at most limit of them. Saving must have ended.
func (l *ledger) reader(channel string, limit int) *Reader {
	entries := l.channels[channel]
	return &Reader{Channel: channel, Whole: limit >= len(entries), expected: entries[max(len(entries)-limit, 0):]}
}

// Reader checks that one channel's messages come unchanged, once each, and in order.
type Reader struct {
	Channel string
	// Whole is true when it expects the channel from its start.
	Whole    bool
	expected []entry
}

// Left returns how many messages are still to come.
func (r *Reader) Left() int { return len(r.expected) }

// NextSeq returns the seq of the message that is due. Left must be above zero.
func (r *Reader) NextSeq() uint64 { return r.expected[0].seq }

// Accept takes the next message.
func (r *Reader) Accept(seq uint64, payload []byte) error {
	switch {
	case r.Left() == 0:
		return fmt.Errorf("%s: message %d came after the last that was acknowledged", r.Channel, seq)
	case seq != r.NextSeq():
		return fmt.Errorf("%s: message %d came when %d was due", r.Channel, seq, r.NextSeq())
	case crc32.Checksum(payload, castagnoli) != r.expected[0].checksum:
		return fmt.Errorf("%s: message %d has another payload than was sent", r.Channel, seq)
	}
	r.expected = r.expected[1:]
	return nil
}

func checkDone(readers []*Reader) error {
	for _, reader := range readers {
		if reader.Left() > 0 {
			return fmt.Errorf("%s: %d acknowledged messages never came", reader.Channel, reader.Left())
		}
	}
	return nil
}
