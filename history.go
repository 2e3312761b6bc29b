package shardline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// readPatience is how long a read goes on without progress before it fails.
const readPatience = 12 * time.Second

// overtakenTries bounds how often a read begins, on a channel whose oldest messages keep expiring.
const overtakenTries = 3

var (
	errLoopEnded = errors.New("the loop has ended")
	errRestored  = fmt.Errorf("%w: the channel was restored during the read", ErrUnavailable)
	errOvertaken = fmt.Errorf("%w: retention or a restore overtook the read", ErrUnavailable)
)

// Query is a range of one channel. Every bound is optional.
type Query struct {
	Channel string
	// After and Before are exclusive. They need not be IDs of this channel.
	After, Before ID
	// Since is inclusive and Until exclusive.
	Since, Until time.Time
	// Limit is the most messages to return, or 0 for all.
	Limit int
	// Descending starts from the newest.
	Descending bool
}

func (q Query) frame() *wire.Query {
	frame := &wire.Query{Channel: q.Channel, Newest: q.Descending}
	after, before, bounded := q.After, q.Before, !q.Before.IsZero()
	if since := chain.FirstIDAt(q.Since); !q.Since.IsZero() && since.Compare(after) > 0 {
		after = since
	}
	if until := chain.FirstIDAt(q.Until); !q.Until.IsZero() && (!bounded || until.Compare(before) < 0) {
		before, bounded = until, true
	}
	if !after.IsZero() {
		frame.AfterId = after[:]
	}
	if bounded {
		frame.BeforeId = before[:]
	}
	if q.Limit > 0 {
		frame.Limit = new(uint64(q.Limit))
	}
	return frame
}

// End describes a whole answer.
type End struct {
	// More is whether the limit left out some of the range.
	More bool
	// CompleteUntil is a time before which the channel will never gain a message.
	CompleteUntil time.Time
	// ExpiredThrough is 0 unless retention may have removed some of the range. It is then the channel's last removed seq.
	ExpiredThrough uint64
	// Reset is set if the shard has lost the message that After names. As with [EventReset], what the
	// caller holds beyond this cursor is no longer part of the channel. The answer goes on from there.
	Reset *Cursor
}

// History is the answer to a query.
type History struct {
	ctx   context.Context
	node  *peer.Peer
	query Query
	end   End
	// rest is what the loop has still to ask for, and hidden counts the records that its last read has skipped.
	rest   Query
	hidden int
	// first is the span of the loop's first read.
	first *wire.Span
	// probe is the answer to whether After is lost, if that was asked before the first read.
	probe *wire.Span
}

// History reads a range. The answer holds every message of it that was acknowledged before the
// loop over [History.Messages] began.
func (p *Peer) History(ctx context.Context, query Query) *History {
	return &History{ctx: ctx, node: p.node, query: query}
}

// Message reads one message, or returns [ErrNotFound]. One that has been deleted comes with Deleted set.
// A recovered post is also found by its FirstID.
func (p *Peer) Message(ctx context.Context, channel string, id ID) (Message, error) {
	if err := checkChannels([]string{channel}); err != nil {
		return Message{}, err
	}
	var found Message
	var ends string
	query := &wire.Query{Channel: channel, MessageId: id[:], BeforeSeq: id.Seq() + 1, Newest: true, Limit: new(uint64(1))}
	err := p.node.Fetch(ctx, peer.Download{Patience: readPatience, Request: reading.Request{
		Queries: []*wire.Query{query},
		Span: func(_ int, span *wire.Span) error {
			if ends = span.Ends; span.Problem != nil {
				return span.Problem
			}
			return nil
		},
		Run: func(_ int, run chain.Run) error {
			if record := run.Record(run.Through()); record.Shown() && (record.ID().Names(id) || record.FirstID().Names(id)) {
				found = messageOf(channel, record, ends)
			}
			return nil
		},
	}})
	if err == nil && found.ID.IsZero() {
		err = ErrNotFound
	}
	return found, publicError(err)
}

// End is valid once a loop over Messages has finished with no error but an [*ExpiredError]. Its Reset,
// and its ExpiredThrough as far as the loop has come, are valid from the first message on.
func (h *History) End() End { return h.end }

// Messages yields the range in order, verified, with flat memory. It carries on through the loss
// of a bridge. An [*ExpiredError] marks a gap, after which the loop may go on. Any other error is
// yielded last, and means that the answer is cut short.
func (h *History) Messages() iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		err := errOvertaken
		for tries := 0; errors.Is(err, errOvertaken) && tries < overtakenTries; tries++ {
			h.rest, h.first, h.probe = h.query, nil, nil
			err = h.read(yield)
		}
		// The home has counted them toward the limit.
		for err == nil && h.hidden > 0 && h.end.More {
			h.rest.Limit = h.hidden
			err = h.read(yield)
		}
		if err != nil && !errors.Is(err, errLoopEnded) {
			yield(Message{}, publicError(err))
		}
	}
}

// frame returns the query to send. That has one lower bound, so with two the home is first asked whether it has lost After.
func (h *History) frame() (frame *wire.Query, reset *Cursor, err error) {
	q := h.rest
	switch {
	case q.After.IsZero() || q.After != h.query.After:
	case h.first != nil:
		reset = h.end.Reset
	case !q.Since.IsZero():
		err = h.node.Fetch(h.ctx, peer.Download{Patience: readPatience, Request: reading.Request{
			Queries: []*wire.Query{AfterID(q.After).at.Query(q.Channel)},
			Span: func(_ int, span *wire.Span) error {
				if h.probe = span; span.Problem != nil {
					return span.Problem
				} else if span.ResetTo != nil {
					reset = new(cursorOf(span.ResetTo))
				}
				return nil
			},
		}})
	}
	if reset != nil {
		q.After = ID{}
	}
	if frame = q.frame(); reset != nil {
		frame.After = reading.Cursor(*reset).Frame()
	}
	return frame, reset, err
}

func (h *History) read(yield func(Message, error) bool) error {
	if err := checkChannels([]string{h.query.Channel}); err != nil {
		return err
	}
	if h.query.Limit < 0 {
		return invalid(errors.New("the limit is negative"))
	}
	frame, reset, err := h.frame()
	if err != nil {
		return err
	}
	r := historyRead{History: h, yield: yield, reset: reset, begun: h.first != nil, unread: math.MaxUint64}
	h.hidden = 0
	return h.node.Fetch(h.ctx, peer.Download{Patience: readPatience, Request: reading.Request{
		Queries: []*wire.Query{frame}, Descending: h.query.Descending, Span: r.takeSpan, Run: r.takeRun,
	}})
}

// historyRead is one download of a History.
type historyRead struct {
	*History
	yield func(Message, error) bool
	reset *Cursor
	// span is its first. Another comes whenever it resumes.
	span  *wire.Span
	begun bool
	// Retention may overtake a descending read, and remove messages that it has yielded too.
	unread uint64
}

// restoredBetween takes two answers, and a seq that the channel had reached by the earlier.
func restoredBetween(earlier, later *wire.Span, reached uint64) bool {
	return later.Epoch != earlier.Epoch || later.ResetTo != nil || chain.IDFromBytes(later.HeadId).Seq() < reached
}

func (r *historyRead) takeSpan(_ int, span *wire.Span) error {
	switch {
	case span.Problem != nil:
		return span.Problem
	case r.first == nil && r.probe != nil && restoredBetween(r.probe, span, chain.IDFromBytes(r.probe.HeadId).Seq()):
		return errOvertaken
	case r.first == nil:
		r.first = span
		r.end = End{CompleteUntil: time.UnixMilli(span.CompleteUntilMs).UTC(), Reset: r.reset}
		if span.ResetTo != nil {
			r.end.Reset = new(cursorOf(span.ResetTo))
		}
	case restoredBetween(r.first, span, cmp.Or(r.span, r.first).Through):
		return errRestored
	}
	resumed := r.span != nil
	if !resumed {
		r.span, r.end.More = span, span.More
	}
	switch {
	case span.ExpiredThrough == 0 || r.query.Descending:
	case r.begun:
		// Retention may have gone past the range's end.
		r.end.ExpiredThrough = min(span.ExpiredThrough, r.span.Through)
		if !r.yield(Message{}, &ExpiredError{Through: r.end.ExpiredThrough}) {
			return errLoopEnded
		}
		return nil
	case resumed:
		return errOvertaken
	}
	r.end.ExpiredThrough = max(r.end.ExpiredThrough, min(span.ExpiredThrough, r.unread))
	return nil
}

func (r *historyRead) takeRun(_ int, run chain.Run) error {
	// The read has resumed after a rollback, and new messages have taken the seqs that were left of its range.
	if restored := run.Record(run.Through()).ID().Stamp() > chain.IDFromBytes(r.span.HeadId).Stamp(); restored && r.begun {
		return errRestored
	} else if restored {
		return errOvertaken
	}
	r.begun = true
	for i := range uint64(run.Len()) {
		record := run.Record(run.After() + 1 + i)
		if r.query.Descending {
			record = run.Record(run.Through() - i)
			r.unread, r.rest.Before = run.After(), record.ID()
		} else {
			r.rest.After, r.rest.Since = record.ID(), time.Time{}
		}
		if !record.Shown() {
			r.hidden++
		} else if !r.yield(messageOf(r.query.Channel, record, r.first.Ends), nil) {
			return errLoopEnded
		}
	}
	return nil
}
