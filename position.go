package shardline

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
)

// Position is where a subscription starts in a channel. The zero value is [Now].
type Position struct{ at reading.Position }

var errBadPosition = invalid(errors.New("that is not a stored position"))

// Now starts after the channel's newest message.
func Now() Position { return Position{} }

// Start starts with the channel's first message.
func Start() Position { return At(Cursor{}) }

// At starts just after a cursor, which must be whole.
func At(cursor Cursor) Position { return Position{reading.At(reading.Cursor(cursor))} }

// AfterID starts just after the channel's newest message whose ID is not greater. If the channel's shard has
// lost what it saved at that time, it begins with a reset. The ID may be another channel's. For one of the
// channel's own, [At] with [CursorAt] is surer. An ID of the future starts as [Now] does.
func AfterID(id ID) Position { return Position{reading.Position{From: reading.FromID, After: id}} }

// WithEnds gives [AfterID] the [Cursor.Ends] of the channel's shard, as they were when the reader had come to the ID.
// It changes no other position.
func (p Position) WithEnds(ends string) Position {
	if p.at.From == reading.FromID {
		p.at.Ends = ends
	}
	return p
}

// Last starts with the newest n messages.
func Last(n int) Position { return Position{reading.Position{Last: uint64(max(n, 0))}} }

// AsOf makes [Now] or [Last] count from where the channel stood at a time. It changes no other position.
func (p Position) AsOf(at time.Time) Position { return Position{p.at.TiedTo(at)} }

// Newest has each catch-up bring only the newest n of the messages that it lacks, after an [EventGap] for the
// rest: at the start, after an outage, and when the reader has fallen far behind. An n of 0 brings them all.
func (p Position) Newest(n int) Position {
	p.at.Newest = uint64(max(n, 0))
	return p
}

// Cursor returns the cursor of a position that [At] or [Start] has made.
func (p Position) Cursor() (Cursor, bool) {
	return Cursor(p.at.Cursor), p.at.From == reading.FromCursor
}

// MarshalBinary returns a form to store, for one of [Subscription.Positions].
func (p Position) MarshalBinary() ([]byte, error) { return p.at.Marshal(), nil }

// UnmarshalBinary reads what [Position.MarshalBinary] has written, in this release or an earlier one.
func (p *Position) UnmarshalBinary(data []byte) error {
	read, ok := reading.ParsePosition(data)
	if !ok {
		return errBadPosition
	}
	p.at = read
	return nil
}
