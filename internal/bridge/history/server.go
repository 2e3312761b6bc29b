package history

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lookAhead is how many pages a read has loading while one is sent, to cover the way to the home.
	lookAhead = 48
	// sharedLookAhead bounds that for all reads together, so that pages are sent before they are evicted.
	sharedLookAhead = 1024
)

var errCancelled = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the read was cancelled")

// Reader is the link of the peer that asked.
type Reader interface {
	Send(message wire.Message)
	Drained(ctx context.Context) error
	Unacknowledged() int
}

// Server answers a bridge's reads.
type Server struct {
	cache *cache
	*traffic
}

// NewServer returns a server with an empty cache.
func NewServer(home Home) *Server { return &Server{newCache(home), newTraffic()} }

// Request is a read in progress.
type Request struct {
	*wire.Read
	To     Reader
	Share  Share
	Credit *Credit
	// Allowed is asked before each page, since a grant can end during a download.
	Allowed func(channel string) *wire.Problem
}

// Serve sends the spans and pages, and returns the problem that ReadEnd is to carry, if any.
func (s *Server) Serve(ctx context.Context, request Request) *wire.Problem {
	spans := s.locate(ctx, request)
	sendSpans := func() *wire.Problem {
		frame := &wire.Spans{Id: request.Id}
		for _, span := range spans {
			frame.Spans = append(frame.Spans, span.Span)
		}
		request.To.Send(frame)
		return nil
	}
	if problem := request.inTurn(ctx, crowd.Live, sendSpans); problem != nil {
		return problem
	}
	ranges := newPlan(request.Read, spans)
	ahead, total := plan{ranges.descending, slices.Clone(ranges.left)}, ranges.messages()
	s.cache.readers.Add(1)
	defer s.cache.readers.Add(-1)
	entered := wire.Never
	defer func() { s.leave(entered) }()
	for loading := 0; len(ranges.left) > 0; loading-- {
		priority := crowd.PriorityOf(total, ranges.left[0].messages())
		if priority == crowd.Large {
			var wait time.Duration
			if entered, wait = s.keepPlace(entered); wait > 0 {
				return wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge is serving as many catch-ups as it can").WithRetry(wait)
			}
		}
		for depth := min(lookAhead, 2+sharedLookAhead/(s.places()+1)); loading < depth && len(ahead.left) > 0; loading++ {
			next := ahead.next()
			s.cache.request(next.piece, pageStart(next.after))
		}
		if problem := s.sendPiece(ctx, request, ranges.next(), priority); problem != nil {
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
	spans := make([]Located, len(request.Queries))
	var allowed []*wire.Query
	for i, query := range request.Queries {
		if problem := request.Allowed(query.Channel); problem != nil {
			spans[i].Span = &wire.Span{Problem: problem}
		} else {
			allowed = append(allowed, query)
		}
	}
	// The home works on if the read is cancelled, so the read must go on counting against its link.
	found := s.cache.home.Locate(context.WithoutCancel(ctx), allowed)
	for i := range spans {
		if spans[i].Span == nil {
			spans[i], found = found[0], found[1:]
		}
	}
	return spans
}

// sendPiece sends a piece as one page, or as several if its payloads are large.
func (s *Server) sendPiece(ctx context.Context, request Request, next step, priority crowd.Priority) *wire.Problem {
	if request.Allowed(next.Channel) != nil {
		// The peer asks again, and then hears which of its channels it was.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a grant has ended")
	}
	var held []follow.Sealed
	for rest := next.piece; rest.after < rest.through; {
		if problem := request.Credit.await(ctx); problem != nil {
			return problem
		}
		run, problem := s.cache.get(ctx, rest)
		if rest.after = run.Through(); problem == nil && request.Descending {
			held = append(held, run)
		} else if problem == nil {
			problem = s.sendPage(ctx, request, next, run, priority)
		}
		if problem != nil {
			return problem
		}
	}
	for _, run := range slices.Backward(held) {
		if problem := s.sendPage(ctx, request, next, run, priority); problem != nil {
			return problem
		}
	}
	return nil
}

func (s *Server) sendPage(ctx context.Context, request Request, of step, run follow.Sealed, priority crowd.Priority) *wire.Problem {
	if problem := request.Credit.await(ctx); problem != nil {
		return problem
	}
	return request.inTurn(ctx, priority, func() *wire.Problem {
		request.Credit.bytes.Add(-int64(run.Bytes()))
		return s.send(ctx, request.To, &wire.Page{Id: request.Id, Query: uint32(of.query), Run: run.Frame(of.Channel, run.Seal)}, priority)
	})
}
