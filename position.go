package shardline

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Position is where a subscription starts in a channel. The zero value is [Now].
type Position struct {
	cursor *Cursor
	after  *ID
	last   uint64
	asOf   time.Time
	newest uint64
}

// Now starts after the channel's newest message.
func Now() Position { return Position{} }

// Start starts with the channel's first message.
func Start() Position { return At(Cursor{}) }

// At starts just after a cursor, which must be whole.
func At(cursor Cursor) Position { return Position{cursor: &cursor} }

// AfterID starts just after the channel's newest message whose ID is not greater. If the channel's
// shard has lost the ID's own message, it begins with a reset. The ID may be another channel's, but
// then says nothing of other losses. For one of the channel's own, [At] with [CursorAt] is surer.
func AfterID(id ID) Position { return Position{after: &id} }

// Last starts with the newest n messages.
func Last(n int) Position { return Position{last: uint64(max(n, 0))} }

// AsOf makes [Now] or [Last] count from where the channel stood at a time. It changes no other position.
func (p Position) AsOf(at time.Time) Position {
	p.asOf = at
	return p
}

// Newest has each catch-up bring only the newest n of the messages that it lacks, after an [EventGap] for the
// rest: at the start, after an outage, and when the reader has fallen far behind. An n of 0 brings them all.
func (p Position) Newest(n int) Position {
	p.newest = uint64(max(n, 0))
	return p
}

// countsFromHead reports whether its meaning moves on with the channel.
func (p Position) countsFromHead() bool { return p.cursor == nil && p.after == nil && p.asOf.IsZero() }

func (p Position) query(channel string) *wire.Query {
	switch {
	case p.cursor != nil:
		return &wire.Query{Channel: channel, After: p.cursor.frame()}
	case p.after != nil:
		return &wire.Query{Channel: channel, AfterId: p.after[:]}
	case !p.asOf.IsZero():
		before := chain.FirstIDAt(p.asOf)
		return &wire.Query{Channel: channel, Newest: true, Limit: &p.last, BeforeId: before[:]}
	}
	return &wire.Query{Channel: channel, Newest: true, Limit: &p.last}
}

// untilTold is a subscription's cursor until its reader has had the span's reset or expiry. One that
// resumes from it gets them too.
func (p Position) untilTold(span *wire.Span) Cursor {
	switch {
	case p.cursor != nil:
		return *p.cursor
	case p.after != nil && span.ResetTo != nil:
		lost := CursorAt(*p.after)
		// Another channel's seq may lie before the fork.
		lost.Seq = max(lost.Seq, span.ResetTo.Seq+1)
		return lost
	}
	return Cursor{}
}
