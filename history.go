package shardline

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// readPatience is how long a read goes on without progress before it fails.
const readPatience = 12 * time.Second

// overtakenTries bounds how often a read begins, on a channel whose oldest messages keep expiring.
const overtakenTries = 3

var (
	errLoopEnded = errors.New("the loop has ended")
	errOvertaken = fmt.Errorf("%w: retention overtook the read", ErrUnavailable)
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
	// ExpiredThrough is the last seq that retention has removed from the range, or 0.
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
}

// History reads a range. The answer holds every message of it that was acknowledged before the
// loop over [History.Messages] began.
func (p *Peer) History(ctx context.Context, query Query) *History {
	return &History{ctx: ctx, node: p.node, query: query}
}

// End is valid once a loop over Messages has finished with no error but an [*ExpiredError]. Its Reset
// is valid from the first message on.
func (h *History) End() End { return h.end }

// Messages yields the range in order, verified, with flat memory. It carries on through the loss
// of a bridge. An [*ExpiredError] marks a gap, after which the loop may go on. Any other error is
// yielded last, and means that the answer is cut short.
func (h *History) Messages() iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		err := errOvertaken
		for tries := 0; errors.Is(err, errOvertaken) && tries < overtakenTries; tries++ {
			err = h.read(yield)
		}
		if err != nil && !errors.Is(err, errLoopEnded) {
			yield(Message{}, publicError(err))
		}
	}
}

// frame returns the query to send. That has one lower bound, so with two the home is first asked whether it has lost After.
func (h *History) frame() (frame *wire.Query, reset *Cursor, err error) {
	q := h.query
	if q.After.IsZero() || q.Since.IsZero() {
		return q.frame(), nil, nil
	}
	err = h.node.Fetch(h.ctx, peer.Download{
		Queries: []*wire.Query{AfterID(q.After).query(q.Channel)}, Patience: readPatience,
		Span: func(_ int, span *wire.Span) error {
			if span.ResetTo != nil {
				q.After, reset = ID{}, new(cursorOf(span.ResetTo))
			}
			return nil
		},
	})
	if frame = q.frame(); reset != nil {
		frame.After = reset.frame()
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
	var first *wire.Span
	begun := false
	// Retention may overtake a descending read, and remove messages that it has yielded too.
	unread := uint64(math.MaxUint64)
	return h.node.Fetch(h.ctx, peer.Download{
		Queries: []*wire.Query{frame}, Descending: h.query.Descending, Patience: readPatience,
		Span: func(_ int, span *wire.Span) error {
			switch {
			case span.Problem != nil:
				return span.Problem
			case first == nil:
				first = span
				h.end = End{More: span.More, CompleteUntil: time.UnixMilli(span.CompleteUntilMs).UTC(), Reset: reset}
				if span.ResetTo != nil {
					h.end.Reset = new(cursorOf(span.ResetTo))
				}
			case span.Epoch != first.Epoch || span.ResetTo != nil || chain.IDFromBytes(span.HeadId).Seq() < first.Through:
				return fmt.Errorf("%w: the channel was restored during the read", ErrUnavailable)
			case span.ExpiredThrough == 0 || h.query.Descending:
			case !begun:
				return errOvertaken
			default:
				// Retention may have gone past the range's end.
				h.end.ExpiredThrough = min(span.ExpiredThrough, first.Through)
				if !yield(Message{}, &ExpiredError{Through: h.end.ExpiredThrough}) {
					return errLoopEnded
				}
				return nil
			}
			h.end.ExpiredThrough = max(h.end.ExpiredThrough, min(span.ExpiredThrough, unread))
			return nil
		},
		Run: func(_ int, run chain.Run) error {
			if begun = true; h.query.Descending {
				unread = run.After()
			}
			for i := range uint64(run.Len()) {
				seq := run.After() + 1 + i
				if h.query.Descending {
					seq = run.Through() - i
				}
				if !yield(messageOf(h.query.Channel, run.Record(seq)), nil) {
					return errLoopEnded
				}
			}
			return nil
		},
	})
}
