package shardline

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Position is where a subscription starts in a channel. The zero value is [Now].
type Position struct {
	kind   positionKind
	cursor Cursor
	after  ID
	// ends go with after.
	ends string
	last uint64
	// asOf is the first stamp that follows the head from which it counts, or 0 for the present head.
	asOf   chain.Stamp
	newest uint64
}

// positionKind is stored, so its numbers must stay.
type positionKind byte

const (
	fromHead positionKind = iota
	fromCursor
	fromID
	// fromGuessedHead has an asOf that the home is to move back, if it was between terms by then.
	fromGuessedHead
)

var errBadPosition = invalid(errors.New("that is not a stored position"))

// Now starts after the channel's newest message.
func Now() Position { return Position{} }

// Start starts with the channel's first message.
func Start() Position { return At(Cursor{}) }

// At starts just after a cursor, which must be whole.
func At(cursor Cursor) Position {
	var start Position
	if data, err := base64.RawURLEncoding.DecodeString(cursor.Start); err == nil && start.UnmarshalBinary(data) == nil {
		return start
	}
	return Position{kind: fromCursor, cursor: cursor}
}

// AfterID starts just after the channel's newest message whose ID is not greater. If the channel's shard has
// lost what it saved at that time, it begins with a reset. The ID may be another channel's. For one of the
// channel's own, [At] with [CursorAt] is surer.
func AfterID(id ID) Position { return Position{kind: fromID, after: id} }

// WithEnds gives [AfterID] the [Cursor.Ends] of the channel's shard, as they were when the reader had come to the ID.
// It changes no other position.
func (p Position) WithEnds(ends string) Position {
	if p.kind == fromID {
		p.ends = ends
	}
	return p
}

// Last starts with the newest n messages.
func Last(n int) Position { return Position{last: uint64(max(n, 0))} }

// AsOf makes [Now] or [Last] count from where the channel stood at a time. It changes no other position.
func (p Position) AsOf(at time.Time) Position {
	if p.kind == fromHead || p.kind == fromGuessedHead {
		if p.kind, p.asOf = fromHead, 0; !at.IsZero() {
			p.asOf = max(chain.FirstIDAt(at).Stamp(), 1)
		}
	}
	return p
}

// Newest has each catch-up bring only the newest n of the messages that it lacks, after an [EventGap] for the
// rest: at the start, after an outage, and when the reader has fallen far behind. An n of 0 brings them all.
func (p Position) Newest(n int) Position {
	p.newest = uint64(max(n, 0))
	return p
}

// Cursor returns the cursor of a position that [At] or [Start] has made.
func (p Position) Cursor() (Cursor, bool) { return p.cursor, p.kind == fromCursor }

// MarshalBinary returns a form to store, for one of [Subscription.Positions].
func (p Position) MarshalBinary() ([]byte, error) {
	data := []byte{byte(p.kind)}
	for _, number := range p.numbers() {
		data = binary.AppendUvarint(data, number)
	}
	return append(data, p.cursor.Ends+p.ends...), nil
}

func (p Position) numbers() []uint64 {
	switch p.kind {
	case fromCursor:
		return []uint64{p.newest, p.cursor.Seq, uint64(p.cursor.Epoch), uint64(p.cursor.TimeMs)}
	case fromID:
		return []uint64{p.newest, binary.BigEndian.Uint64(p.after[:]), binary.BigEndian.Uint64(p.after[8:])}
	}
	return []uint64{p.newest, p.last, uint64(p.asOf)}
}

// UnmarshalBinary reads what [Position.MarshalBinary] has written, in this release or an earlier one.
func (p *Position) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || positionKind(data[0]) > fromGuessedHead {
		return errBadPosition
	}
	read := Position{kind: positionKind(data[0])}
	numbers, rest := read.numbers(), data[1:]
	for i := range numbers {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return errBadPosition
		}
		numbers[i], rest = number, rest[size:]
	}
	ends := string(rest)
	if _, err := chain.ParseEnds(ends); err != nil || ends != "" && read.kind != fromCursor && read.kind != fromID {
		return errBadPosition
	}
	switch read.newest = numbers[0]; read.kind {
	case fromCursor:
		read.cursor = Cursor{Seq: numbers[1], Epoch: uint32(numbers[2]), TimeMs: int64(numbers[3]), Ends: ends}
	case fromID:
		read.ends = ends
		binary.BigEndian.PutUint64(read.after[:], numbers[1])
		binary.BigEndian.PutUint64(read.after[8:], numbers[2])
	default:
		read.last, read.asOf = numbers[1], chain.Stamp(numbers[2])
	}
	*p = read
	return nil
}

// asCursor returns the cursor from which At makes the position again.
func (p Position) asCursor() Cursor {
	if p.kind == fromCursor {
		return p.cursor
	}
	data, _ := p.Newest(0).MarshalBinary()
	return Cursor{Start: base64.RawURLEncoding.EncodeToString(data)}
}

func (p Position) check() error {
	_, err := chain.ParseEnds(p.ends)
	return errors.Join(err, p.cursor.check())
}

// floats reports whether its meaning moves on with the channel.
func (p Position) floats() bool { return p.kind == fromHead && p.asOf == 0 }

// limited reports whether Newest may leave out some of what it starts with.
func (p Position) limited() bool { return p.newest > 0 && (!p.floats() || p.last > p.newest) }

func (p Position) query(channel string) *wire.Query {
	switch {
	case p.kind == fromCursor:
		return &wire.Query{Channel: channel, After: p.cursor.frame()}
	case p.kind == fromID:
		return &wire.Query{Channel: channel, AfterId: p.after[:], AfterIdEnds: p.ends}
	case p.asOf != 0:
		before := chain.NewID(p.asOf, 0, 0, 0)
		return &wire.Query{Channel: channel, Newest: true, Limit: &p.last, BeforeId: before[:], BeforeIsGuess: p.kind == fromGuessedHead}
	}
	return &wire.Query{Channel: channel, Newest: true, Limit: &p.last}
}

// untilTold is a subscription's cursor until its reader has had the span's reset or expiry. One that
// resumes from it gets them too.
func (p Position) untilTold(span *wire.Span, home uint32) Cursor {
	if p.kind != fromID || span.ResetTo == nil {
		return p.cursor
	}
	lost := cursorAt(p.after, p.ends)
	// Another channel's seq may lie before the fork, and another home's epoch means nothing here.
	if lost.Seq = max(lost.Seq, span.ResetTo.Seq+1); p.after.Shard() != home {
		lost.Epoch, lost.Ends = span.ResetTo.Epoch, span.ResetTo.Ends
	}
	return lost
}
