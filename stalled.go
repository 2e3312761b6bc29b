package shardline

import (
	"context"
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
	told := notice{Event{Kind: EventStalled, Channel: l.channel, Cursor: l.from.asCursor(), Err: cause}, l}
	if isDenial(cause) {
		told.Kind, told.lane = EventDenied, nil
		s.deny(live, l)
	}
	s.notices = append(s.notices, told)
	s.signal()
	return told.Kind == EventStalled
}

// scouts picks the lanes to ask for. Every channel that is asked for counts against the user's reads, so one lane
// asks for each home until that is back. A lane that is denied cannot do that.
type scouts struct {
	back     map[int]bool
	appealed map[*lane]bool
}

// fetch asks until the scouts are placed, or until other lanes are worth asking for.
func (c *scouts) fetch(s *Subscription, lanes []*lane) error {
	var asked []*lane
	scout, heldBack := map[int]*lane{}, map[*lane]bool{}
	ctx, askAgain := context.WithCancel(s.ctx)
	defer askAgain()
	s.peer.node.Locked(func(*peer.Live) {
		for _, l := range lanes {
			if l.askAgain = askAgain; l.denied != nil {
				c.appealed[l] = true
			}
		}
	})
	for _, l := range lanes {
		switch home := s.peer.Home(l.channel); {
		case c.back[home] || c.appealed[l]:
			asked = append(asked, l)
		case scout[home] == nil:
			asked, scout[home] = append(asked, l), l
		default:
			heldBack[scout[home]] = true
		}
	}
	clear(c.back)
	release := func(l *lane) {
		if heldBack[l] {
			c.back[s.peer.Home(l.channel)] = true
			askAgain()
		}
	}
	request := peer.Download{Patience: readPatience, Span: func(i int, span *wire.Span) error {
		s.peer.node.Locked(func(live *peer.Live) { s.resume(live, asked[i], span) })
		release(asked[i])
		return nil
	}}
	request.Appealed = func(i int) {
		c.appealed[asked[i]] = true
		release(asked[i])
	}
	for _, l := range asked {
		request.Queries = append(request.Queries, l.from.query(l.channel))
	}
	return s.peer.node.Fetch(ctx, request)
}

// awaitStalled places each lane once its home answers.
func (s *Subscription) awaitStalled(lanes []*lane) {
	for c := (scouts{map[int]bool{}, map[*lane]bool{}}); len(lanes) > 0; {
		err := c.fetch(s, lanes)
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
