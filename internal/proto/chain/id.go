package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/shardline/shardline/internal/proto/wire"
)

// The widths of an ID's fields bound these.
const (
	MaxShards = 1 << 12
	MaxEpoch  = 1<<12 - 1
	MaxSeq    = 1<<40 - 1
)

// Stamp is group time: Unix milliseconds in the high 48 bits and 1/65536 ms in the low 16.
type Stamp uint64

// StampAt converts a time, clamped to the range that a Stamp holds.
func StampAt(t time.Time) Stamp {
	ms := t.UnixMilli()
	switch {
	case ms < 0:
		return 0
	case ms >= 1<<48:
		return 1<<64 - 1
	}
	return Stamp(ms)<<16 | Stamp(t.Nanosecond()%1e6)<<16/1e6
}

// StampsIn returns the first and last stamps of a Unix millisecond.
func StampsIn(ms int64) (first, last Stamp) { return Stamp(ms) << 16, Stamp(ms)<<16 | 0xffff }

// UnixMilli returns the stamp's whole milliseconds.
func (s Stamp) UnixMilli() int64 { return int64(s >> 16) }

// Time rounds up to a nanosecond, so that StampAt(s.Time()) is s.
func (s Stamp) Time() time.Time {
	return time.UnixMilli(s.UnixMilli()).Add(time.Duration((s&0xffff*1e6 + 0xffff) >> 16)).UTC()
}

// ID names a message: a Stamp, then the home shard (12 bits), its epoch (12) and the seq (40).
// A shard never repeats a stamp, so IDs are unique and ascend with seq. The text form is a ULID.
type ID [16]byte

// NewID builds an ID.
func NewID(stamp Stamp, shard, epoch uint32, seq uint64) (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(stamp))
	binary.BigEndian.PutUint64(id[8:], uint64(shard)<<52|uint64(epoch)<<40|seq)
	return id
}

// FirstIDAt sorts before every message of time t or later, and after every earlier one. No
// message has it, since seq starts at 1.
func FirstIDAt(t time.Time) ID {
	stamp := StampAt(t)
	if stamp.Time().Before(t) && stamp+1 != 0 {
		stamp++
	}
	return NewID(stamp, 0, 0, 0)
}

// ParseID reads an ID's text form.
func ParseID(text string) (ID, error) {
	parsed, err := ulid.ParseStrict(text)
	if err != nil {
		return ID{}, fmt.Errorf("%.40q is not a message ID: want 26 characters in ULID form", text)
	}
	return ID(parsed), nil
}

// IDFromBytes reads an ID from a frame. Anything but 16 bytes gives the zero ID.
func IDFromBytes(raw []byte) ID {
	if len(raw) != len(ID{}) {
		return ID{}
	}
	return ID(raw)
}

func (id ID) String() string { return ulid.ULID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return ulid.ULID(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// IsZero reports whether the ID is unset.
func (id ID) IsZero() bool { return id == ID{} }

// Compare orders IDs as their text forms sort.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Names reports whether two IDs are of one message. A force can give a message that it keeps in its place another epoch.
func (id ID) Names(other ID) bool {
	return id.Stamp() == other.Stamp() && id.Shard() == other.Shard() && id.Seq() == other.Seq()
}

// Stamp returns the group time at which the message was saved.
func (id ID) Stamp() Stamp { return Stamp(binary.BigEndian.Uint64(id[:])) }

// Time returns when the message was saved.
func (id ID) Time() time.Time { return id.Stamp().Time() }

// Shard returns the home of the message's channel.
func (id ID) Shard() uint32 { return uint32(binary.BigEndian.Uint64(id[8:]) >> 52) }

// Epoch returns the home shard's epoch when the message was saved.
func (id ID) Epoch() uint32 { return uint32(binary.BigEndian.Uint64(id[8:])>>40) & MaxEpoch }

// Seq returns the message's number in its channel.
func (id ID) Seq() uint64 { return binary.BigEndian.Uint64(id[8:]) & MaxSeq }

// CursorAt returns the place just after the message.
func CursorAt(id ID) *wire.Cursor {
	return &wire.Cursor{Seq: id.Seq(), Epoch: id.Epoch(), TimeMs: id.Stamp().UnixMilli()}
}
