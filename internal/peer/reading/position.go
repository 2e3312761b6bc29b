package reading

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Cursor is the public one, field for field.
type Cursor struct {
	Seq    uint64
	Epoch  uint32
	TimeMs int64
	Ends   string
	Start  string
}

// CursorAt returns the place just after a message of a shard with these ends.
func CursorAt(id chain.ID, ends string) Cursor {
	if id.Epoch() == 0 {
		ends = ""
	}
	return Cursor{Seq: id.Seq(), Epoch: id.Epoch(), TimeMs: id.Stamp().UnixMilli(), Ends: ends}
}

// CursorOf copies a cursor out of a frame.
func CursorOf(c *wire.Cursor) Cursor {
	return Cursor{Seq: c.GetSeq(), Epoch: c.GetEpoch(), TimeMs: c.GetTimeMs(), Ends: strings.Clone(c.GetEnds())}
}

// Frame undoes CursorOf.
func (c Cursor) Frame() *wire.Cursor {
	return &wire.Cursor{Seq: c.Seq, Epoch: c.Epoch, TimeMs: c.TimeMs, Ends: c.Ends}
}

// Position is where a subscription starts in a channel. The zero value is the present head.
type Position struct {
	From   Origin
	Cursor Cursor
	After  chain.ID
	// Ends go with After.
	Ends string
	Last uint64
	// AsOf is the first stamp that follows the head from which it counts, or 0 for the present head.
	AsOf chain.Stamp
	// Newest is the most that a catch-up may bring, or 0.
	Newest uint64
}

// Origin is what a position counts from. It is stored, so its numbers must stay.
type Origin byte

// The origins.
const (
	FromHead Origin = iota
	FromCursor
	FromID
	// FromGuessedHead has an AsOf that the home is to move back, if it was between terms by then.
	FromGuessedHead
	// FromUnseenHead is FromGuessedHead if the home has committed late since its AsOf, and otherwise FromHead.
	FromUnseenHead
)

// At starts just after a cursor, or where its Start says.
func At(cursor Cursor) Position {
	data, err := base64.RawURLEncoding.DecodeString(cursor.Start)
	if start, ok := ParsePosition(data); ok && err == nil {
		return start
	}
	return Position{From: FromCursor, Cursor: cursor}
}

// TiedTo makes a position that counts from the head count from where that stood at a time.
func (p Position) TiedTo(at time.Time) Position {
	if p.From == FromCursor || p.From == FromID {
		return p
	}
	p.From, p.AsOf = FromHead, 0
	if !at.IsZero() {
		p.AsOf = max(chain.FirstIDAt(at).Stamp(), 1)
	}
	return p
}

// Check says why a position that an application gave cannot be used.
func (p Position) Check() error {
	switch c := p.Cursor; {
	case c.Start != "":
		return fmt.Errorf("%.40q is not the start of an event's cursor", c.Start)
	case c.Seq > chain.MaxSeq || c.Epoch > chain.MaxEpoch || c.TimeMs < 0:
		return fmt.Errorf("no message has seq %d, epoch %d and time %d", c.Seq, c.Epoch, c.TimeMs)
	case c.Seq > 0 && c.TimeMs == 0:
		return fmt.Errorf("seq %d comes without its time_ms, so it could skip messages after a rollback; store the whole cursor, or the message's ID", c.Seq)
	}
	_, err := chain.ParseEnds(p.Cursor.Ends + p.Ends)
	return err
}

// Marshal returns the stored form: the origin, its numbers as varints, and any ends.
func (p Position) Marshal() []byte {
	data := []byte{byte(p.From)}
	for _, number := range p.numbers() {
		data = binary.AppendUvarint(data, number)
	}
	return append(data, p.Cursor.Ends+p.Ends...)
}

func (p Position) numbers() []uint64 {
	switch p.From {
	case FromCursor:
		return []uint64{p.Newest, p.Cursor.Seq, uint64(p.Cursor.Epoch), uint64(p.Cursor.TimeMs)}
	case FromID:
		return []uint64{p.Newest, binary.BigEndian.Uint64(p.After[:]), binary.BigEndian.Uint64(p.After[8:])}
	}
	return []uint64{p.Newest, p.Last, uint64(p.AsOf)}
}

// ParsePosition undoes Marshal.
func ParsePosition(data []byte) (p Position, ok bool) {
	if len(data) == 0 || Origin(data[0]) > FromUnseenHead {
		return p, false
	}
	p.From = Origin(data[0])
	numbers, rest := p.numbers(), data[1:]
	for i := range numbers {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return p, false
		}
		numbers[i], rest = number, rest[size:]
	}
	ends := string(rest)
	p.Newest = numbers[0]
	switch p.From {
	case FromCursor:
		p.Cursor = Cursor{Seq: numbers[1], Epoch: uint32(numbers[2]), TimeMs: int64(numbers[3]), Ends: ends}
	case FromID:
		p.Ends = ends
		binary.BigEndian.PutUint64(p.After[:], numbers[1])
		binary.BigEndian.PutUint64(p.After[8:], numbers[2])
	default:
		p.Last, p.AsOf = numbers[1], chain.Stamp(numbers[2])
		return p, ends == ""
	}
	_, err := chain.ParseEnds(ends)
	return p, err == nil
}

// asCursor returns the cursor from which At makes the position again.
func (p Position) asCursor() Cursor {
	if p.From == FromCursor {
		return p.Cursor
	}
	p.Newest = 0
	return Cursor{Start: base64.RawURLEncoding.EncodeToString(p.Marshal())}
}

// floats reports whether its meaning moves on with the channel.
func (p Position) floats() bool { return p.From == FromHead && p.AsOf == 0 }

// isAheadOf reports whether it follows an ID that is later than a home's present, and so means that home's head.
// The ID of one of the home's own messages is left for the home to judge, since it may have lost that message.
func (p Position) isAheadOf(home uint32, present chain.Stamp) bool {
	return p.From == FromID && p.After.Stamp() > present && (p.After.Seq() == 0 || p.After.Shard() != home)
}

// limited reports whether Newest may leave out some of what it starts with.
func (p Position) limited() bool { return p.Newest > 0 && (!p.floats() || p.Last > p.Newest) }

// Query asks for what follows the position in a channel.
func (p Position) Query(channel string) *wire.Query {
	switch {
	case p.From == FromCursor:
		return &wire.Query{Channel: channel, After: p.Cursor.Frame()}
	case p.From == FromID:
		return &wire.Query{Channel: channel, AfterId: p.After[:], AfterIdEnds: p.Ends}
	case p.AsOf != 0:
		before := chain.NewID(p.AsOf, 0, 0, 0)
		return &wire.Query{
			Channel: channel, Newest: true, Limit: &p.Last,
			BeforeId: before[:], BeforeIsGuess: p.From == FromGuessedHead, BeforeMayBeHeld: p.From == FromUnseenHead,
		}
	}
	return &wire.Query{Channel: channel, Newest: true, Limit: &p.Last}
}

// untilTold is a subscription's cursor until its reader has had the span's reset or expiry. One that
// resumes from it gets them too.
func (p Position) untilTold(span *wire.Span, home uint32) Cursor {
	if p.From != FromID || span.ResetTo == nil {
		return p.Cursor
	}
	lost, reset := CursorAt(p.After, p.Ends), CursorOf(span.ResetTo)
	// Another channel's seq may lie before the fork, and another home's epoch means nothing here.
	lost.Seq = max(lost.Seq, reset.Seq+1)
	if p.After.Shard() != home {
		lost.Epoch, lost.Ends = reset.Epoch, reset.Ends
	}
	return lost
}
