package shardline

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/wire"
)

func isDenial(err error) bool {
	_, denied := errors.AsType[*DeniedError](err)
	return denied
}

// setAside tells the reader of a lane that Add could not place, and reports whether it stays.
func (s *Subscription) setAside(live *peer.Live, l *lane, cause error) (stalled bool) {
	if l.removed.Load() {
		return false
	}
	event := Event{Kind: EventStalled, Channel: l.channel, Cursor: l.from.asCursor(), Err: cause}
	if isDenial(cause) {
		event.Kind = EventDenied
		s.deny(live, l)
	}
	s.notices = append(s.notices, notice{Event: event})
	s.signal()
	return event.Kind == EventStalled
}

// awaitStalled places each lane once its home answers.
func (s *Subscription) awaitStalled(lanes []*lane) {
	for len(lanes) > 0 {
		request := peer.Download{Patience: readPatience, Span: func(i int, span *wire.Span) error {
			s.peer.node.Locked(func(live *peer.Live) { s.resume(live, lanes[i], span) })
			return nil
		}}
		for _, l := range lanes {
			request.Queries = append(request.Queries, l.from.query(l.channel))
		}
		err := s.peer.node.Fetch(s.ctx, request)
		if s.ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return
		}
		problem, _ := errors.AsType[*wire.Problem](err)
		s.peer.node.Locked(func(live *peer.Live) {
			lanes = slices.DeleteFunc(lanes, func(l *lane) bool {
				if problem.Permanent() && !l.placed {
					s.resume(live, l, &wire.Span{Problem: problem})
				}
				return l.placed || l.removed.Load()
			})
		})
		time.Sleep(problem.Retry())
	}
}

func (s *Subscription) resume(live *peer.Live, l *lane, span *wire.Span) {
	if span.Problem != nil {
		s.setAside(live, l, &DeniedError{Reason: span.Problem.Detail})
		return
	}
	at := len(s.notices)
	s.place(live, l, span, false)
	s.notices = slices.Insert(s.notices, at, notice{Event{Kind: EventResumed, Channel: l.channel, Cursor: *l.cursor.Load()}, l})
}
