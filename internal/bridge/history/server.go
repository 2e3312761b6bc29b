package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lookAhead is how many pages a read has loading while one is sent, to cover the way to the home.
	lookAhead = 48
	// sharedLookAhead bounds that for all reads together, so that pages are sent before they are evicted.
	sharedLookAhead = 1024
	// writeBytes bounds the pages that share a write.
	writeBytes = 256 << 10
)

var errCancelled = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the read was cancelled")

// Reader is the link of the peer that asked.
type Reader interface {
	// Send writes frames together.
	Send(messages ...wire.Message)
	// AwaitRoom returns when the bridge has room to write so many bytes of pages.
	AwaitRoom(ctx context.Context, priority crowd.Priority, bytes int) error
	Drained(ctx context.Context) error
	Unacknowledged() int
}

// Server answers a bridge's reads.
type Server struct {
	cache *cache
	*traffic
	deletions deletions
	holds     holds
}

// NewServer returns a server with an empty cache.
func NewServer(home Home) *Server {
	return &Server{
		cache: newCache(home), traffic: newTraffic(), deletions: deletions{last: new(deletion)},
		holds: holds{mostBytes: cacheBytes, byReader: map[Reader]int{}, answers: map[wire.Message]*block{}},
	}
}

// LimitCache bounds the shared pages, and gives as much room to those that wait to be sent. Call it before the first read.
func (s *Server) LimitCache(bytes int) {
	s.cache.mostBytes, s.holds.mostBytes = bytes, bytes
	s.cache.largeLoads = make(chan struct{}, min(max(bytes/loadBytes, leastLoads), maxLoads))
}

// Request is a read in progress.
type Request struct {
	*wire.Read
	User   string
	To     Reader
	Share  Share
	Credit *Credit
	// Allowed is asked again when the home has answered and just before pages are sent, since a grant can end during a download.
	// It returns a problem or nil for each channel. One call serves them all, since in a crowd each waits long for the bridge's lock.
	Allowed func(channels ...string) []*wire.Problem
	// Over is called once, before the ReadEnd is sent.
	Over func()
}

// Serve sends the spans, the pages and the end.
func (s *Server) Serve(ctx context.Context, request Request) {
	ctx, shed := context.WithCancelCause(ctx)
	defer shed(nil)
	reading, end := context.WithCancelCause(ctx)
	defer end(nil)
	a := &answer{Server: s, Request: request, shed: shed, heard: s.deletions.newest(), deleted: map[string][]chain.ID{}, begun: map[string]bool{}}
	a.place = crowd.Place{User: request.User, End: func(wait time.Duration) { end(crowdedOut(wait)) }}
	problem := Explain(reading, a.sendRanges(reading))
	if last := a.flush(ctx, &wire.ReadEnd{Id: a.Id, Problem: problem}); last != nil {
		a.Over()
		a.To.Send(&wire.ReadEnd{Id: a.Id, Problem: cmp.Or(problem, Explain(ctx, last))})
	}
}

// Explain replaces a problem by the one for which the server has ended the context, if it has.
func Explain(ctx context.Context, problem *wire.Problem) *wire.Problem {
	if cause, ok := errors.AsType[*wire.Problem](context.Cause(ctx)); ok && problem != nil {
		return cause
	}
	return problem
}

func crowdedOut(wait time.Duration) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge is serving as many catch-ups as it can").WithRetry(wait)
}

func (a *answer) sendRanges(ctx context.Context) *wire.Problem {
	s := a.Server
	spans, frame := s.locate(ctx, a.Request), &wire.Spans{Id: a.Id}
	for _, span := range spans {
		frame.Spans = append(frame.Spans, span.Span)
	}
	a.frames = append(a.frames, frame)
	a.ranges, a.locatedAt = newPlan(a.Read, spans, s.cache.home), time.Now()
	ranges := &a.ranges
	ahead, total := plan{ranges.descending, slices.Clone(ranges.left)}, ranges.messages()
	if total > 0 && !s.holds.admits(a.To) {
		return errNoRoom
	}
	s.cache.readers.Add(1)
	defer s.cache.readers.Add(-1)
	defer s.leave(&a.place)
	for loading := 0; len(ranges.left) > 0; loading-- {
		priority := crowd.PriorityOf(total, ranges.left[0].messages())
		if ctx.Err() != nil {
			return errCancelled
		}
		if priority == crowd.Large {
			if wait := s.keepPlace(&a.place); wait > 0 {
				return crowdedOut(wait)
			}
		}
		for depth := min(lookAhead, 2+sharedLookAhead/(s.places()+1)); loading < depth && len(ahead.left) > 0; loading++ {
			if next := ahead.next(); !next.recent {
				s.cache.request(ctx, next.piece, pageStart(next.after))
			}
		}
		if problem := a.sendPiece(ctx, ranges.next(), priority); problem != nil {
			return problem
		}
	}
	return nil
}

// Load returns the large reads in progress, and the pages that have been fetched for the cache.
func (s *Server) Load() (reads int, fetched uint64) {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	return s.places(), s.cache.fetched
}

func (s *Server) locate(ctx context.Context, request Request) []Located {
	spans, channels := make([]Located, len(request.Queries)), make([]string, len(request.Queries))
	for i, query := range request.Queries {
		channels[i] = query.Channel
	}
	var allowed []*wire.Query
	var places []int
	for i, problem := range request.Allowed(channels...) {
		if problem != nil {
			spans[i].Span = &wire.Span{Problem: problem}
		} else {
			channels[len(allowed)] = channels[i]
			allowed, places = append(allowed, request.Queries[i]), append(places, i)
		}
	}
	// The home works on if the read is cancelled, so the read must go on counting against its link.
	found := s.cache.home.Locate(context.WithoutCancel(ctx), allowed)
	// The home may have answered with a head from after the right's end.
	for n, problem := range request.Allowed(channels[:len(allowed)]...) {
		if spans[places[n]] = found[n]; problem != nil {
			spans[places[n]] = Located{Span: &wire.Span{Problem: problem}}
		}
	}
	return spans
}
