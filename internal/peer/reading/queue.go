package reading

import (
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Kind is a kind of event. The public package says what each means.
type Kind int

// The kinds.
const (
	Messages Kind = iota
	CaughtUp
	Progressed
	Reset
	Expired
	Gap
	Status
	Denied
	Stalled
	Resumed
)

// Progress counts the messages of the catch-ups.
type Progress struct{ Done, Total uint64 }

// Event is one step of a subscription.
type Event struct {
	Kind     Kind
	Channel  string
	Run      chain.Run
	Cursor   Cursor
	State    uplink.State
	Progress Progress
	Skipped  uint64
	Err      error
}

// step is an event, and the channel with whose removal it lapses.
type step struct {
	Event
	of *channel
}

func (c *channel) step(event Event) step {
	event.Channel = c.name
	return step{event, c}
}

// jumps tells of a span's reset and expiry.
func (c *channel) jumps(span *wire.Span) (steps []step) {
	if span.ResetTo != nil {
		steps = append(steps, c.step(Event{Kind: Reset, Cursor: CursorOf(span.ResetTo)}))
	}
	if span.ExpiredThrough != 0 {
		steps = append(steps, c.step(Event{Kind: Expired, Cursor: CursorOf(span.After)}))
	}
	return steps
}

// queue has the events that are decided and not yet taken.
type queue struct {
	ready []step
	// few holds the usual handful, so that a live round allocates nothing here.
	few [4]step
}

func (q *queue) announce(steps ...step) {
	if len(q.ready) == 0 {
		q.ready = q.few[:0]
	}
	room := cap(q.ready)
	if q.ready = append(q.ready, steps...); cap(q.ready) > room {
		clear(q.few[:])
	}
}

func (q *queue) pop() { q.ready[0], q.ready = step{}, q.ready[1:] }

// Buffered reports whether Next has an event. It passes over the records that readers are not shown.
func (q *queue) Buffered() bool {
	for len(q.ready) > 0 {
		switch next := &q.ready[0]; {
		case next.of != nil && next.of.removed:
			q.pop()
		case next.Kind == Messages && !next.Run.Record(next.Run.After()+1).Shown():
			q.takeRecords(1)
		default:
			return true
		}
	}
	return false
}

// Next takes an event, and moves its channel's cursor. A run has at most so many records, of which the first is shown.
func (q *queue) Next(records int) (Event, bool) {
	if !q.Buffered() {
		return Event{}, false
	}
	if q.ready[0].Kind == Messages {
		return q.takeRecords(records), true
	}
	next := q.ready[0]
	q.pop()
	if next.Kind == CaughtUp {
		next.Cursor = next.of.cursor
	} else if next.of != nil && next.Kind != Stalled {
		next.of.cursor = next.Cursor
	}
	if next.Kind == Reset {
		next.of.footprints = chain.Footprints{}
	}
	return next.Event, true
}

func (q *queue) takeRecords(most int) Event {
	c, run := q.ready[0].of, q.ready[0].Run
	if run.Len() <= most {
		q.pop()
	} else {
		through := run.After() + uint64(most)
		run, q.ready[0].Run = run.Slice(run.After(), through), run.Since(through)
	}
	c.footprints.Note(c.cursor.Epoch, chain.Footprint{Seq: c.cursor.Seq, TimeMs: c.cursor.TimeMs})
	for seq := run.After() + 1; seq <= run.Through(); seq++ {
		c.footprints.NoteID(run.Record(seq).ID())
	}
	c.cursor = CursorAt(run.Record(run.Through()).ID(), c.ends)
	return Event{Kind: Messages, Channel: c.name, Run: run, Cursor: c.cursor}
}
