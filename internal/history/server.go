package history

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/crowd"
	"github.com/shardline/shardline/internal/follow"
	"github.com/shardline/shardline/internal/wire"
)

const (
	// lookAhead is how many pages a read has loading while one is sent, to cover the way to the home.
	lookAhead = 48
	// sharedLookAhead bounds that for all reads together, so that pages are sent before they are evicted.
	sharedLookAhead = 1024
	// creditTime is how long a read may hold its place without asking for more.
	creditTime = 30 * time.Second
)

// Reader is the link of the peer that asked.
type Reader interface {
	Send(message wire.Message)
	Drained(ctx context.Context) error
	Unacknowledged() int
}

// Server answers a bridge's reads.
type Server struct {
	cache *cache
	start time.Time
	// turns leaves half the processors to saves and live delivery, and serves readers in order.
	turns  chan struct{}
	flight flight

	mu   sync.Mutex
	gate crowd.Gate
	pace crowd.Pace
}

// NewServer returns a server with an empty cache.
func NewServer(home Home) *Server {
	return &Server{
		cache: newCache(home), start: time.Now(), turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
		flight: flight{lastSent: map[Reader]time.Time{}},
	}
}

// Credit is what a reader has allowed to be sent to it.
type Credit struct {
	bytes atomic.Int64
	added chan struct{}
}

// NewCredit returns a read's first window.
func NewCredit(bytes uint32) *Credit {
	c := &Credit{added: make(chan struct{}, 1)}
	c.Add(bytes)
	return c
}

// Add allows more bytes.
func (c *Credit) Add(bytes uint32) {
	c.bytes.Add(int64(bytes))
	select {
	case c.added <- struct{}{}:
	default:
	}
}

func (c *Credit) await(ctx context.Context) *wire.Problem {
	for c.bytes.Load() <= 0 {
		select {
		case <-c.added:
		case <-time.After(creditTime):
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the reader gave no credit for %v", creditTime)
		case <-ctx.Done():
			return errCancelled
		}
	}
	return nil
}

// Request is a read in progress.
type Request struct {
	*wire.Read
	To     Reader
	Credit *Credit
	// Allowed is asked before each page, since a grant can end during a download.
	Allowed func(channel string) *wire.Problem

	large bool
}

// Serve sends the spans and pages, and returns the problem that ReadEnd is to carry, if any.
func (s *Server) Serve(ctx context.Context, request Request) *wire.Problem {
	spans := s.locate(ctx, request)
	ranges := plan{descending: request.Descending}
	for i, span := range spans {
		if span.Problem == nil && request.Window > 0 {
			ranges.add(i, piece{request.Queries[i].Channel, span.Epoch, span.After.GetSeq(), span.Through, chain.IDFromBytes(span.HeadId).Seq()})
		}
	}
	entered := wire.Never
	if request.large = ranges.messages() > crowd.SmallRead; request.large {
		entered = time.Since(s.start)
		if wait, admitted := s.withGate(func(g *crowd.Gate) (time.Duration, bool) { return g.Enter(entered) }); !admitted {
			return busy(wait)
		}
		defer s.withGate(func(g *crowd.Gate) (time.Duration, bool) { g.Leave(time.Since(s.start), entered); return 0, false })
	}
	request.To.Send(&wire.Spans{Id: request.Id, Spans: spans})
	s.cache.readers.Add(1)
	defer s.cache.readers.Add(-1)
	ahead := plan{descending: ranges.descending, left: slices.Clone(ranges.left)}
	for loading := 0; ; loading-- {
		for reads, _ := s.Load(); loading < min(lookAhead, 2+sharedLookAhead/(reads+1)); loading++ {
			if next, ok := ahead.next(); ok {
				s.cache.request(next.piece, pageStart(next.after))
			}
		}
		next, ok := ranges.next()
		if !ok {
			return nil
		}
		if problem := s.sendPiece(ctx, request, next); problem != nil {
			return problem
		}
		if wait, yield := s.withGate(func(g *crowd.Gate) (time.Duration, bool) { return g.Yield(time.Since(s.start), entered) }); yield {
			return busy(wait)
		}
	}
}

func busy(wait time.Duration) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge is serving as many catch-ups as it can").WithRetry(wait)
}

func (s *Server) withGate(use func(*crowd.Gate) (time.Duration, bool)) (time.Duration, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return use(&s.gate)
}

// Load returns the large reads in progress, and the pages that have been fetched for the cache.
func (s *Server) Load() (reads int, fetched uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	return s.gate.Inside(), s.cache.fetched
}

func (s *Server) locate(ctx context.Context, request Request) []*wire.Span {
	spans := make([]*wire.Span, len(request.Queries))
	var allowed []*wire.Query
	for i, query := range request.Queries {
		if problem := request.Allowed(query.Channel); problem != nil {
			spans[i] = &wire.Span{Problem: problem}
		} else {
			allowed = append(allowed, query)
		}
	}
	found := s.cache.home.Locate(ctx, allowed)
	for i := range spans {
		if spans[i] == nil {
			spans[i], found = found[0], found[1:]
		}
	}
	return spans
}

// sendPiece sends a piece as one page, or as several if its payloads are large.
func (s *Server) sendPiece(ctx context.Context, request Request, next step) *wire.Problem {
	if request.Allowed(next.channel) != nil {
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
			problem = s.sendPage(ctx, request, next, run)
		}
		if problem != nil {
			return problem
		}
	}
	for _, run := range slices.Backward(held) {
		if problem := s.sendPage(ctx, request, next, run); problem != nil {
			return problem
		}
	}
	return nil
}

func (s *Server) sendPage(ctx context.Context, request Request, of step, run follow.Sealed) *wire.Problem {
	if problem := request.Credit.await(ctx); problem != nil {
		return problem
	}
	if request.To.Drained(ctx) != nil {
		return errCancelled
	}
	request.Credit.bytes.Add(-int64(run.Bytes()))
	s.turns <- struct{}{}
	s.makeWay(request, run.Bytes())
	request.To.Send(&wire.Page{Id: request.Id, Query: uint32(of.query), Run: run.Frame(of.channel, run.Seal)})
	<-s.turns
	return nil
}
