package reading

import (
	"cmp"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// StragglerTime is how long a search waits for its other channels once one has answered. Together with
// the time that the bridge allows for an election, it outlasts any one bridge's fault.
const StragglerTime = 1500 * time.Millisecond

// Search finds a position in each of some channels, and its head, as a quorum confirms them.
type Search struct {
	// Spans has one for each channel that has been found, and Failed the cause for each other.
	Spans  []*wire.Span
	Failed []error

	queries     []*wire.Query
	awaitsGrant bool
	// committed has, for a channel whose home gave no answer, the latest time that a bridge knew that to have committed.
	committed []chain.Stamp
}

// NewSearch returns a search. A channel without a position is searched for its head.
func NewSearch(channels []string, from map[string]Position) *Search {
	queries := make([]*wire.Query, len(channels))
	for i, name := range channels {
		queries[i] = from[name].Query(name)
	}
	return NewSearchOf(queries)
}

// NewSearchOf returns a search with these queries.
func NewSearchOf(queries []*wire.Query) *Search {
	count := len(queries)
	return &Search{queries: queries, Spans: make([]*wire.Span, count), Failed: make([]error, count), committed: make([]chain.Stamp, count)}
}

// Request returns the download to run. Its callbacks touch only the search.
func (s *Search) Request() Request {
	return Request{
		Queries: s.queries, AwaitsGrant: s.awaitsGrant,
		Span: func(query int, span *wire.Span) error {
			if span.Problem == nil {
				s.Spans[query] = span
			} else {
				s.Failed[query] = span.Problem
			}
			return nil
		},
		Setback: func(query int, problem *wire.Problem) {
			s.committed[query] = max(s.committed[query], chain.Stamp(problem.Committed))
		},
	}
}

// End takes the download's outcome, and returns an error if no channel has been found.
func (s *Search) End(err error) error {
	if cmp.Or(s.Spans...) == nil {
		return cmp.Or(err, cmp.Or(s.Failed...))
	}
	for i, span := range s.Spans {
		if span == nil && s.Failed[i] == nil {
			s.Failed[i] = err
		}
	}
	return nil
}

// Adding is the search for the places of new channels. Place or Abandon ends it.
type Adding struct {
	*Search
	// Early is whether the search may bring its ranges' pages too, if they are few.
	Early    bool
	channels []*channel
}

// Add joins the meshes first, so that live delivery is ready by the time the positions are.
func (s *Subscription) Add(live Live, names []string, from map[string]Position) (*Adding, error) {
	for _, name := range names {
		if err := from[name].Check(); err != nil {
			return nil, fmt.Errorf("the cursor for %q: %w", name, err)
		}
		if s.channels[name] != nil {
			return nil, fmt.Errorf("the subscription already has channel %q", name)
		}
	}
	if err := live.Watch(names); err != nil {
		return nil, err
	}
	// One early read at a time, so that a reader that has stopped holds little.
	a := &Adding{Search: NewSearch(names, from), Early: len(s.begun) == 0}
	a.awaitsGrant = true
	for _, name := range names {
		s.channels[name] = &channel{name: name, from: from[name]}
		s.channels[name].noteAsking(live)
		// Early pages would bring all that the position names.
		a.channels, a.Early = append(a.channels, s.channels[name]), a.Early && !from[name].limited()
	}
	return a, nil
}

// Abandon leaves the channels of a search that has failed.
func (s *Subscription) Abandon(live Live, a *Adding) {
	for _, c := range a.channels {
		s.remove(live, c)
	}
}

// Place takes what a search has found, which began at a time of the network's. early is set if the pages are on their
// way, and takes them over. If some homes gave no answer, it returns the stall that goes on asking.
func (s *Subscription) Place(live Live, a *Adding, began time.Time, early Fetch) *Stall {
	stall := &Stall{subscription: s, interrupt: func() {}, back: map[uint32]bool{}, appealed: map[*channel]bool{}}
	for i, c := range a.channels {
		if !c.removed {
			s.dropUnreadDenial(c.name)
		}
		if a.Spans[i] != nil {
			s.place(live, c, a.Spans[i], early != nil)
			continue
		}
		problem, _ := a.Failed[i].(*wire.Problem) //nolint:errorlint // A wrapped problem is only an explanation.
		denied := problem.GetCode() == wire.Code_CODE_DENIED
		home, _ := live.Home(c.name)
		s.fixStart(c, home, began, a.committed[i], !denied)
		if denied {
			s.refuse(live, c, problem)
		} else if !c.removed {
			c.stall, stall.channels = stall, append(stall.channels, c)
			s.notify(c.step(Event{Kind: Stalled, Cursor: c.from.asCursor(), Err: a.Failed[i]}))
		}
	}
	if early != nil {
		s.begun = append(s.begun, &CatchUp{channels: a.channels, fetch: early})
	}
	if len(stall.channels) == 0 {
		return nil
	}
	return stall
}

func (s *Subscription) place(live Live, c *channel, span *wire.Span, fetching bool) {
	s.watchAgain(live, c)
	c.confirm(span)
	c.placed, c.cursor, c.target, c.fetching = true, CursorOf(span.After), c.proof.Head.Seq(), fetching
	// The cursor moves over a reset or an expiry only when the reader is told of it.
	jumps := c.jumps(span)
	if len(jumps) > 0 {
		home, _ := live.Home(c.name)
		c.untold = c.from.untilTold(span, home)
		c.cursor = c.untold
	}
	if c.stall != nil {
		s.notify(c.step(Event{Kind: Resumed, Cursor: c.cursor}))
	}
	if !fetching {
		// Otherwise the catch-up sees the span too, and tells of them.
		s.notify(jumps...)
	}
	s.mark(c)
}

// watchAgain undoes a denial that came during the search, since a bridge has allowed the read that placed the channel.
func (s *Subscription) watchAgain(live Live, c *channel) {
	if c.denied == nil || c.removed {
		return
	}
	if err := live.Watch([]string{c.name}); err == nil {
		c.denied = nil
	}
}

// refuse removes a channel that was denied before it had a place.
func (s *Subscription) refuse(live Live, c *channel, problem *wire.Problem) {
	if !c.removed {
		s.deny(live, c)
		denial := wire.Problemf(wire.Code_CODE_DENIED, "%s", problem.Detail)
		s.notify(step{Event: Event{Kind: Denied, Channel: c.name, Cursor: c.from.asCursor(), Err: denial}})
	}
}

func (s *Subscription) notify(steps ...step) {
	s.notices = append(s.notices, steps...)
	s.wake()
}

// fixStart ties a channel that could not be placed to the time of the call. A message keeps its stamp for as long as a
// stall keeps it uncommitted, so that is the home's last committed time, if a bridge knows it.
func (s *Subscription) fixStart(c *channel, home uint32, called time.Time, committed chain.Stamp, stalled bool) {
	if c.from.isAheadOf(home, max(committed, chain.StampAt(called))) {
		c.from = Position{Newest: c.from.Newest}
	}
	if !c.from.floats() {
		return
	}
	c.from = c.from.TiedTo(called.Add(-follow.CommitReach))
	if committed != 0 {
		c.from.AsOf = committed + 1
	} else if stalled {
		c.from.From = FromGuessedHead
	}
	if at := c.from.AsOf.Time(); s.Starts.IsZero() || at.Before(s.Starts) {
		s.Starts = at
	}
}
