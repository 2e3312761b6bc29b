package shardline

import (
	"context"
	"iter"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// reader is the part of a subscription that only the loop over Events touches.
type reader struct {
	// ready is yielded in order: notices, and runs message by message.
	ready []step
	// wanting are the lanes that wait for a catch-up to be free.
	wanting  []*lane
	catchUps []*catchUp
	progress Progress
}

type step struct {
	notice
	run chain.Run
}

// Events yields the subscription's events until ctx ends or it is closed, which it yields as an
// error. Only one loop may run at a time; a later one goes on where the last stopped.
func (s *Subscription) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for {
			event, ok := s.take()
			if !ok {
				if err := s.refill(ctx); err != nil {
					yield(Event{}, err)
					return
				}
			} else if !yield(event, nil) {
				return
			}
		}
	}
}

// Buffered reports whether another event is sure to come at once, so that a loop over Events can
// put off a flush. Only that loop may call it.
func (s *Subscription) Buffered() bool {
	for len(s.ready) > 0 {
		switch next := &s.ready[0]; {
		case next.lane != nil && next.lane.removed.Load():
			s.pop()
		case next.run.Len() > 0 && !next.run.Record(next.run.After()+1).Shown():
			l := next.lane
			l.cursor.Store(new(cursorAt(s.takeRecord().ID(), l.ends)))
		default:
			return true
		}
	}
	return false
}

func (s *Subscription) pop() { s.ready[0], s.ready = step{}, s.ready[1:] }

// takeRecord removes the first record of the run that is next.
func (s *Subscription) takeRecord() chain.Record {
	run := s.ready[0].run
	s.ready[0].run = run.Since(run.After() + 1)
	if run.Len() == 1 {
		s.pop()
	}
	return run.Record(run.After() + 1)
}

func (s *Subscription) take() (Event, bool) {
	if !s.Buffered() {
		return Event{}, false
	}
	next := &s.ready[0]
	event, l := next.Event, next.lane
	if next.run.Len() > 0 {
		message := messageOf(l.channel, s.takeRecord(), l.ends)
		event = Event{Kind: EventMessage, Channel: l.channel, Message: message, Cursor: message.Cursor()}
	} else {
		s.pop()
	}
	if event.Kind == EventCaughtUp {
		event.Cursor = *l.cursor.Load()
	} else if l != nil && event.Kind != EventStalled {
		l.cursor.Store(new(event.Cursor))
	}
	return event, true
}

// refill waits for something to yield. It runs only when all that was ready has been yielded, so
// each lane's cursor is then its true place.
func (s *Subscription) refill(ctx context.Context) error {
	select {
	case <-s.wake:
		s.peer.node.Locked(s.poll)
	case result := <-s.fetched:
		s.absorb(result)
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrClosed
	case <-s.peer.node.Done():
		return ErrClosed
	}
	s.startCatchUp()
	return nil
}

func (s *Subscription) poll(live *peer.Live) {
	if s.state != "" {
		s.ready = append(s.ready, step{notice: notice{Event: Event{Kind: EventStatus, State: s.state}}})
		s.state = ""
	}
	for _, c := range s.begun {
		s.launch(c)
	}
	if s.begun = nil; len(s.notices) > 0 {
		// These move cursors, so the lanes are looked at after them.
		s.announce(s.notices...)
		s.notices = nil
		s.signal()
		return
	}
	moved := s.moved
	s.moved = nil
	for _, l := range moved {
		if l.queued = false; !l.removed.Load() {
			s.pollLane(live, l)
		}
		if l.fetching && l.removed.Load() {
			s.stopFetching(l)
		}
	}
}

func (s *Subscription) announce(notices ...notice) {
	for _, n := range notices {
		s.ready = append(s.ready, step{notice: n})
	}
}

// pollLane takes what the live window has directly after the cursor, or else asks for history.
func (s *Subscription) pollLane(live *peer.Live, l *lane) {
	cursor := *l.cursor.Load()
	if l.denied != nil {
		s.deny(live, l)
		s.announce(notice{Event: Event{Kind: EventDenied, Channel: l.channel, Cursor: cursor, Err: publicError(l.denied)}})
		return
	}
	if l.fetching {
		return
	}
	window, epoch := live.Window(l.channel)
	at, sound := cursor.Seq, false
	if epoch == l.epoch && window.Start <= l.checked {
		verdict := l.proof.Judge(window, at)
		if verdict == follow.Refuted {
			live.StartAfresh(l.channel)
		}
		// Only a catch-up leaves out all but the newest.
		sound = verdict == follow.Sound && (l.newest == 0 || l.target <= at+l.newest)
	}
	s.reach(l, at)
	for run, ok := window.Next(at); ok && sound; run, ok = window.Next(at) {
		s.ready = append(s.ready, step{notice{lane: l}, run})
		at = run.Through()
		s.reach(l, at)
	}
	switch behind := window.Start > l.checked || epoch > l.epoch || at < l.target || epoch == l.epoch && at < window.Head.Seq; {
	case behind && at > cursor.Seq:
		s.mark(l)
	case behind:
		l.fetching, l.checking, s.wanting = true, window.Start, append(s.wanting, l)
	}
}

func (s *Subscription) reach(l *lane, seq uint64) {
	if !l.caughtUp && seq >= l.target {
		l.caughtUp = true
		s.announce(notice{Event{Kind: EventCaughtUp, Channel: l.channel}, l})
	}
}
