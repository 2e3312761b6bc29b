package reading

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/follow"
)

// Poll takes what the live windows have for the channels that have moved, and starts a catch-up for those that they cannot serve.
func (s *Subscription) Poll(live Live) {
	defer s.startCatchUp()
	if s.state != s.toldState {
		s.announce(step{Event: Event{Kind: Status, State: s.state}})
		s.toldState = s.state
	}
	for _, u := range s.begun {
		s.launch(u)
	}
	s.begun = nil
	if len(s.notices) > 0 {
		// These move cursors, so the channels are looked at after them.
		s.announce(s.notices...)
		s.notices = nil
		s.wake()
		return
	}
	// Those that are marked meanwhile wait for the next Poll.
	moved := s.moved
	defer func() { s.moved = slices.Delete(s.moved, 0, len(moved)) }()
	for _, c := range moved {
		c.queued = false
		switch {
		case c.removed:
		case c.denied != nil:
			s.deny(live, c)
			s.announce(step{Event: Event{Kind: Denied, Channel: c.name, Cursor: c.cursor, Err: c.denied}})
		case !c.fetching:
			s.pollWindow(live, c)
		}
		if c.fetching && c.removed {
			s.stopFetching(c)
		}
	}
}

// pollWindow takes what the live window has directly after the cursor, or else asks for history.
func (s *Subscription) pollWindow(live Live, c *channel) {
	window, epoch := live.Window(c.name)
	at, sound := c.cursor.Seq, false
	if epoch == c.epoch && window.Start <= c.checked {
		verdict := c.proof.Judge(window, at)
		if verdict == follow.Refuted {
			live.StartAfresh(c.name)
		}
		// Only a catch-up leaves out all but the newest.
		sound = verdict == follow.Sound && (c.from.Newest == 0 || max(c.target, window.Missed) <= at+c.from.Newest)
	}
	if _, holds := window.Next(at); holds && sound && max(at, c.target) < window.Missed {
		// What came with the join is a catch-up too.
		c.target, c.caughtUp = window.Missed, false
		s.expect(c, window.Missed-at)
	}
	s.reach(c, at)
	for run, ok := window.Next(at); ok && sound; run, ok = window.Next(at) {
		s.deliver(c, run)
		at = run.Through()
		s.reach(c, at)
	}
	s.expect(c, 0)
	switch behind := window.Start > c.checked || epoch > c.epoch || at < c.target || epoch == c.epoch && at < window.Head.Seq; {
	case behind && at > c.cursor.Seq:
		s.mark(c)
	case behind:
		c.fetching, c.checking, s.wanting = true, window.Start, append(s.wanting, c)
	}
}

func (s *Subscription) reach(c *channel, seq uint64) {
	if !c.caughtUp && seq >= c.target {
		c.caughtUp = true
		s.announce(c.step(Event{Kind: CaughtUp}))
	}
}
