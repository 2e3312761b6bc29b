package phone

import (
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxHeldBytes bounds the live runs that wait for a read to close the gap before them.
const maxHeldBytes = 1 << 20

var errDiverged = errors.New("the channel's history does not continue what the phone has seen")

// place is a cursor, and the chain's hash there once a run has shown it.
type place struct {
	cursor *wire.Cursor
	hash   *chain.Hash
}

// follower is one channel's place in its log. Live runs and pages count only where they continue it.
type follower struct {
	channel      string
	subscription *Subscription
	// The cursor is nil until a read has found where "now" is.
	place
	// head is the highest seq that is known to exist, and heard the highest in a live run since the last query.
	head, heard uint64
	// confirmed is set once a read has found the place on the chain since the last change of link, and onChain once any has.
	confirmed, onChain bool
	// suspected is set if the channel's silence may not mean that nothing is new.
	suspected bool
	held      []chain.Run
	heldBytes int

	// confirmBy is the latest for the read that follows a failover.
	confirmBy time.Duration
	joined    bool
	backoff   backoff
	// catchUp is the read that serves it, which goes as far as readThrough.
	catchUp     *catchUp
	readThrough uint64
}

func (f *follower) seq() uint64 { return f.cursor.GetSeq() }

// trusted reports whether a live run can be shown to continue the place.
func (f *follower) trusted() bool { return f.onChain || f.hash != nil }

func (f *follower) needsRead() bool {
	return f.catchUp == nil && (!f.confirmed || !f.keepsUp())
}

func (f *follower) keepsUp() bool { return f.trusted() && !f.suspected && f.head <= f.seq() }

// beginRead returns a query that covers all that has been heard so far.
func (f *follower) beginRead(by *catchUp) *wire.Query {
	f.catchUp, f.readThrough, f.held, f.heldBytes, f.heard = by, chain.MaxSeq, nil, 0, 0
	if f.cursor == nil {
		return &wire.Query{Channel: f.channel, Newest: true, Limit: new(uint64(0))}
	}
	return &wire.Query{Channel: f.channel, After: f.cursor}
}

// forget follows a bridge's word that what the phone holds may be off the chain.
func (f *follower) forget() {
	f.confirmed, f.onChain, f.hash = false, false, nil
	f.head, f.heard, f.held, f.heldBytes = 0, 0, nil, 0
}

func (f *follower) takeSpan(span *wire.Span) {
	if f.cursor == nil {
		f.place = placeAt(span.After)
	}
	f.subscription.placed(f)
	if span.ResetTo != nil {
		f.place, f.held, f.heldBytes = placeAt(span.ResetTo), nil, 0
		f.subscription.announce(shardline.Event{Kind: shardline.EventReset, Channel: f.channel, Cursor: f.publicCursor()})
	}
	if span.ExpiredThrough > f.seq() {
		f.place = placeAt(span.After)
		f.subscription.announce(shardline.Event{Kind: shardline.EventExpired, Channel: f.channel, Cursor: f.publicCursor()})
	}
	f.head, f.readThrough = max(f.heard, span.Through), span.Through
	f.suspected, f.onChain, f.confirmed = false, true, true
	f.release()
}

func placeAt(cursor *wire.Cursor) place {
	if cursor == nil {
		return place{cursor: new(wire.Cursor)}
	}
	return place{cursor: cursor}
}

func (f *follower) publicCursor() shardline.Cursor {
	return shardline.Cursor{Seq: f.cursor.Seq, Epoch: f.cursor.Epoch, TimeMs: f.cursor.TimeMs}
}

func (f *follower) takePage(run chain.Run) {
	switch {
	case run.After() > f.seq() || run.Through() <= f.seq():
	case f.continuesWith(run):
		f.advance(run)
	default:
		f.subscription.fail(errDiverged)
	}
	f.release()
}

func (f *follower) takeLive(run chain.Run) {
	f.head, f.heard = max(f.head, run.Through()), max(f.heard, run.Through())
	if run.Len() > 0 {
		f.held, f.heldBytes = append(f.held, run), f.heldBytes+run.Bytes()
	}
	f.release()
	for f.heldBytes > maxHeldBytes {
		f.dropOldest()
	}
}

func (f *follower) dropOldest() {
	f.heldBytes -= f.held[0].Bytes()
	f.held[0], f.held = chain.Run{}, f.held[1:]
}

// release takes the held runs that now continue the place.
func (f *follower) release() {
	for f.trusted() && len(f.held) > 0 && f.held[0].After() <= f.seq() {
		if run := f.held[0]; run.Through() > f.seq() && f.continuesWith(run) {
			f.advance(run)
		}
		f.dropOldest()
	}
}

func (f *follower) continuesWith(run chain.Run) bool {
	return f.hash == nil || *f.hash == run.HashAt(f.seq())
}

func (f *follower) advance(run chain.Run) {
	f.subscription.deliver(f.channel, run.Since(f.seq()))
	f.place = place{chain.CursorAt(run.Record(run.Through()).ID()), new(run.Hash())}
}
