package serving

import (
	"cmp"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// joinLineBytes has room for a Standing and a Leave of each channel that a peer may join. A frame counts for
	// linedFrameBytes more than its size.
	joinLineBytes   = 1 << 20
	linedFrameBytes = 128
)

// joinLine has the frames that must stay behind a join which waits for its user's budget: later Joins, Watches, Leaves and
// Standings. Reads wait beside it. All others pass it. So may a Pull, since a join is itself answered up to the head.
type joinLine struct {
	mu     sync.Mutex
	frames []*wire.Frame
	bytes  int
	// gone is set while a join waits, and closed once the roster has had all that was behind it.
	gone chan struct{}
	// taken is closed once it has had the frames that were taken last, and entered once it has had those after them.
	taken, entered chan struct{}
}

// passed returns a channel that is closed once the roster has had all that is in line now, or nil.
func (l *joinLine) passed() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.frames) > 0 {
		return l.entered
	}
	return l.taken
}

// enter reports whether a join waits, and so the frame with it. If the line is full, it returns when that has gone.
func (l *joinLine) enter(frame *wire.Frame, bytes int) bool {
	l.mu.Lock()
	gone := l.gone
	if gone != nil {
		l.frames, l.bytes = append(l.frames, frame), l.bytes+bytes+linedFrameBytes
	}
	full := l.bytes > joinLineBytes
	l.mu.Unlock()
	if full {
		<-gone
	}
	return gone != nil
}

func (l *joinLine) begin() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gone, l.taken, l.entered = make(chan struct{}), make(chan struct{}), make(chan struct{})
}

// take returns the frames that have entered, or ends the line if there are none.
func (l *joinLine) take() (frames []*wire.Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.taken)
	l.taken, l.entered = l.entered, make(chan struct{})
	if frames, l.frames, l.bytes = l.frames, nil, 0; len(frames) == 0 {
		close(l.gone)
		l.gone, l.taken = nil, nil
	}
	return frames
}

// passInOrder takes a frame that says which channels the peer wants, or how.
func (s *session) passInOrder(id wire.LinkID, frame *wire.Frame) {
	s.tellOfStall(frame.GetWatch())
	if s.joins.enter(frame, s.link.FrameBytes()) {
		return
	}
	switch wait, problem := s.payForJoins(frame); {
	case problem != nil:
		s.link.Goodbye(problem)
	case wait == 0 && s.server.inTouch():
		s.passToRoster(id, frame)
	default:
		s.joins.begin()
		go s.serveJoinLine(id, frame, wait)
	}
}

// tellOfStall answers a watch that must wait until the gateway is in touch. That gives away nothing of its channels.
func (s *session) tellOfStall(held *wire.Watch) {
	if held == nil || s.server.inTouch() {
		return
	}
	news := &wire.Watched{Serial: held.Serial}
	for _, interest := range held.Interests {
		// The mark has the roster end the stall with a head.
		if !interest.Stalled {
			interest.Stalled, news.Stalled = true, append(news.Stalled, interest.Number)
		}
	}
	if len(news.Stalled) > 0 {
		s.link.Send(news)
	}
}

// serveJoinLine pays for one join at a time, so that a link is slowed by its own joins and never closed for them.
func (s *session) serveJoinLine(id wire.LinkID, first *wire.Frame, wait time.Duration) {
	s.passAfter(id, first, wait)
	for frames := s.joins.take(); len(frames) > 0; frames = s.joins.take() {
		for i := 0; i < len(frames) && s.ctx.Err() == nil; i++ {
			if wait, problem := s.payForJoins(frames[i]); problem != nil {
				s.link.Goodbye(problem)
			} else {
				s.passAfter(id, frames[i], wait)
			}
		}
		s.emptyUnread(id)
	}
}

func (s *session) passAfter(id wire.LinkID, frame *wire.Frame, wait time.Duration) {
	// A join is answered from memory, so one must not pass while a revocation may have been missed.
	for ; wait > 0 || !s.server.inTouch(); wait = 0 {
		s.tellOfStall(frame.GetWatch())
		select {
		case <-time.After(cmp.Or(wait, roster.StartingPoll)):
		case <-s.ctx.Done():
			return
		}
	}
	if waiting := s.addUnread(frame); frame.GetStanding() == nil || waiting >= maxUnread {
		s.emptyUnread(id)
	}
}
