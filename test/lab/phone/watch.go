package phone

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/watching"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sidebar watches with the Go peer's core, which asks for the same as the TypeScript client does.
type sidebar struct {
	*watching.List
	phone *Phone
	watch *watching.Watch
	news  chan struct{}
	// due are the checks that wait for a read, and asked those that the last read has not settled, by query.
	due     []watching.Check
	asked   map[int]watching.Check
	reading bool
	backoff backoff
}

// thePrimary stands for whichever link is the primary.
const thePrimary wire.LinkID = 1

func newSidebar(p *Phone) *sidebar {
	s := &sidebar{phone: p, news: make(chan struct{}, 1)}
	s.List = watching.NewList(s)
	s.watch = s.Open(0, func() {
		select {
		case s.news <- struct{}{}:
		default:
		}
	})
	s.watch.Resets = true
	return s
}

// tick asks the homes about the heads that are in doubt, with one read at a time.
func (s *sidebar) tick(now time.Duration) {
	primary, reads := s.phone.uplink.primary, &s.phone.reads
	if s.reading || now < s.backoff.notBefore {
		return
	}
	for _, check := range s.asked {
		check.Settle(nil)
	}
	if s.asked = nil; len(s.due) == 0 || primary == nil || !reads.hasRoom(true) {
		return
	}
	var queries []*wire.Query
	for _, check := range s.due {
		queries = append(queries, &wire.Query{Channel: check.Channel, After: chain.CursorAt(check.Place.ID), Limit: new(uint64(0)), CountsPosts: true})
	}
	s.asked, s.due, s.reading = maps.Collect(slices.All(s.due)), nil, true
	reads.start(primary, s, queries, true)
}

func (s *sidebar) settled() bool { return len(s.due)+len(s.asked) == 0 }

func (s *sidebar) takeSpan(query int, span *wire.Span) {
	if check, open := s.asked[query]; open && span.Problem == nil && check.EndsWith(span) {
		delete(s.asked, query)
		check.Settle(span)
	}
}

func (*sidebar) takePage(int, chain.Run) {}

func (s *sidebar) end(problem *wire.Problem) {
	if s.reading = false; len(s.asked) > 0 {
		s.backoff.fail(s.phone.now, problem.Retry())
	} else {
		s.backoff = backoff{}
	}
}

func (s *sidebar) Send(_ wire.LinkID, message wire.Message) {
	if primary := s.phone.uplink.primary; primary != nil {
		primary.send(message)
	}
}

// Watch adds channels to the phone's one watch, which outlasts a Disconnect, and yields its heads, resets and denials until ctx ends.
func (p *Phone) Watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error] {
	var err error
	p.step(func() { err = p.sidebar.watch.Add(channels) })
	return func(yield func(shardline.WatchEvent, error) bool) {
		for err == nil {
			for _, event := range p.takeWatched() {
				if !yield(event, nil) {
					return
				}
			}
			select {
			case <-p.sidebar.news:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		yield(shardline.WatchEvent{}, err)
	}
}

func (p *Phone) takeWatched() (events []shardline.WatchEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for e, ready := p.sidebar.watch.Next(); ready; e, ready = p.sidebar.watch.Next() {
		switch e.Kind {
		case watching.Moved:
			head := shardline.Head{Channel: e.Channel, Seq: e.Head.ID.Seq(), ID: e.Head.ID, Posts: e.Head.Posts}
			events = append(events, shardline.WatchEvent{Kind: shardline.EventHead, Channel: e.Channel, Head: head})
		case watching.Ended:
			events = append(events, shardline.WatchEvent{Kind: shardline.EventDenied, Channel: e.Channel, Err: e.Problem})
		case watching.Reset:
			events = append(events, shardline.WatchEvent{Kind: shardline.EventReset, Channel: e.Channel})
		case watching.Stalled, watching.Resumed:
		}
	}
	if checks := p.sidebar.watch.TakeChecks(); len(checks) > 0 {
		p.sidebar.due = append(p.sidebar.due, checks...)
		p.tickAt = p.now
		p.timer.Reset(0)
	}
	return events
}
