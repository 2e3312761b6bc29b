package shardline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxCatchUps is more than one so that a small hole need not wait for a large download.
const maxCatchUps = 4

// fetched is one result of a catch-up: a lane's span, run or end, or without a lane the end of all.
type fetched struct {
	lane *lane
	span *wire.Span
	run  chain.Run
	// ended and err are set at the end of all.
	ended *catchUp
	err   error
}

// catchUp is a download in progress.
type catchUp struct {
	lanes []*lane
	early *peer.Early
	// unfinished has nil for each lane that it has handed back. The download owns it until its end.
	unfinished []*lane
	ctx        context.Context
	stop       context.CancelFunc
}

// left is how many messages it is known to have still to bring, or -1 if it has been stopped.
func (c *catchUp) left() (messages int64) {
	if c.ctx.Err() != nil {
		return -1
	}
	for _, l := range c.lanes {
		messages += int64(l.expected)
	}
	return messages
}

// startCatchUp fetches, in one request, all the lanes that the live windows cannot serve. If too
// many downloads are in progress it stops the smallest, whose lanes then join that request.
func (s *Subscription) startCatchUp() {
	if s.wanting = slices.DeleteFunc(s.wanting, s.dropIfRemoved); len(s.wanting) == 0 {
		return
	}
	if len(s.catchUps) >= maxCatchUps {
		slices.MinFunc(s.catchUps, func(a, b *catchUp) int { return cmp.Compare(a.left(), b.left()) }).stop()
		return
	}
	s.launch(&catchUp{lanes: s.wanting})
	s.wanting = nil
}

func (s *Subscription) dropIfRemoved(l *lane) bool {
	removed := l.removed.Load()
	if removed {
		s.expect(l, 0)
	}
	return removed
}

// stopFetching ends the download that a removed lane is in, which may never get another page.
func (s *Subscription) stopFetching(l *lane) {
	for _, c := range s.catchUps {
		if slices.Contains(c.lanes, l) {
			c.stop()
		}
	}
}

func (s *Subscription) launch(c *catchUp) {
	// A bridge that denies a read denies the channel too, and the peer says whether that is final.
	batch, request := c.lanes, peer.Download{Early: c.early, OutlastsDenial: true}
	c.ctx, c.stop = context.WithCancel(s.ctx)
	c.unfinished, s.catchUps = slices.Clone(batch), append(s.catchUps, c)
	for _, l := range batch {
		query := &wire.Query{Channel: l.channel, After: l.cursor.Load().frame()}
		if l.newest > 0 {
			query.Newest, query.Limit = true, &l.newest
		}
		request.Queries = append(request.Queries, query)
	}
	request.Span = func(i int, span *wire.Span) error { return s.hand(fetched{lane: batch[i], span: span}) }
	request.Run = func(i int, run chain.Run) error { return s.hand(fetched{lane: batch[i], run: run}) }
	request.Done = func(i int) error {
		c.unfinished[i] = nil
		return s.hand(fetched{lane: batch[i]})
	}
	request.SetAside = request.Done
	go func() {
		defer c.stop()
		_ = s.hand(fetched{ended: c, err: s.peer.node.Fetch(c.ctx, request)})
	}()
}

func (s *Subscription) hand(result fetched) error {
	select {
	case s.fetched <- result:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	case <-s.peer.node.Done():
		return ErrClosed
	}
}

func (s *Subscription) absorb(result fetched) {
	l := result.lane
	switch {
	case l == nil:
		// A download that was stopped leaves its lanes to the next, from their cursors.
		problem, _ := errors.AsType[*wire.Problem](result.err)
		unfinished := slices.DeleteFunc(result.ended.unfinished, func(l *lane) bool { return l == nil })
		s.catchUps = slices.DeleteFunc(s.catchUps, func(c *catchUp) bool { return c == result.ended })
		if errors.Is(result.err, context.Canceled) {
			s.wanting = append(s.wanting, unfinished...)
		} else {
			s.release(problem, unfinished...)
		}
	case result.span.GetProblem() != nil:
		s.peer.node.Locked(func(*peer.Live) { l.denied = result.span.Problem })
	case result.span != nil:
		s.announce(append(spanNotices(l, result.span), gapNotice(l, result.span)...)...)
		s.peer.node.Locked(func(*peer.Live) { l.ends = strings.Clone(result.span.Ends) })
		l.epoch, l.checked, l.proof = result.span.Epoch, l.checking, follow.ProofOf(result.span)
		// The span of a start as of an earlier time ends short of the head, which stays the target unless it is lost.
		l.target = max(result.span.Through, min(l.target, l.proof.Head.Seq()))
		s.expect(l, result.span.Through-min(result.span.After.GetSeq(), result.span.Through))
		l.caughtUp = l.caughtUp && l.expected == 0
	case result.run.Len() > 0:
		l.expected -= uint64(result.run.Len())
		s.progress.Done += uint64(result.run.Len())
		s.ready = append(s.ready, step{notice{lane: l}, result.run})
		s.announce(notice{Event: Event{Kind: EventProgress, Progress: s.progress}})
	default:
		s.release(nil, l)
	}
}

// expect sets how many messages a lane still adds to the progress's total.
func (s *Subscription) expect(l *lane, messages uint64) {
	s.progress.Total += messages - l.expected
	if l.expected = messages; s.progress.Done == s.progress.Total {
		s.progress = Progress{}
	}
}

// release hands lanes back to live delivery.
func (s *Subscription) release(denied *wire.Problem, lanes ...*lane) {
	s.peer.node.Locked(func(*peer.Live) {
		for _, l := range lanes {
			if l.fetching = false; denied != nil {
				l.denied = denied
			}
			s.expect(l, 0)
			s.mark(l)
		}
	})
}
