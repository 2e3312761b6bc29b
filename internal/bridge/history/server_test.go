package history

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/wire"
)

// tape is a reader that notes which query each page is of.
type tape struct {
	queries []uint32
	problem *wire.Problem
}

func (*tape) Drained(ctx context.Context) error { return ctx.Err() }
func (*tape) Unacknowledged() int               { return 0 }

// AwaitRoom is that of a full bridge, on which large reads last.
func (*tape) AwaitRoom(_ context.Context, priority crowd.Priority, _ int) error {
	if priority == crowd.Large {
		time.Sleep(time.Second / 2)
	}
	return nil
}

func (r *tape) Send(messages ...wire.Message) {
	for _, message := range messages {
		switch m := message.(type) {
		case *wire.Page:
			r.queries = append(r.queries, m.Query)
		case *wire.ReadEnd:
			r.problem = m.Problem
		}
	}
}

// read asks for ranges of the given lengths.
func read(ctx context.Context, s *Server, lengths ...uint64) (queries []uint32, problem *wire.Problem) {
	request, to := &wire.Read{Window: math.MaxUint32}, new(tape)
	for _, length := range lengths {
		request.Queries = append(request.Queries, &wire.Query{Channel: "square", Limit: &length})
	}
	s.Serve(ctx, Request{Read: request, To: to, Share: NewShare(), Credit: NewCredit(request.Window), Over: func() {}, Allowed: allowAll})
	return to.queries, to.problem
}

func TestSmallReadsPassACrowdThatHasEveryPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		s := NewServer(evenHome{})
		for range crowd.Places {
			go func() { _, _ = read(ctx, s, 10_000) }()
		}
		time.Sleep(time.Second)
		began := time.Now()
		if pages, problem := read(ctx, s, 300); len(pages) != 3 || problem != nil || time.Since(began) > time.Second/2 {
			t.Errorf("a hole got %d pages of 3 in %v, and %v", len(pages), time.Since(began), problem)
		}
		began = time.Now()
		if pages, problem := read(ctx, s, 10_000, 40, 2); !slices.Equal(pages, []uint32{2, 1}) || problem.Retry() == 0 {
			t.Errorf("a large read got pages of its queries %v, and %v", pages, problem)
		}
		if pages, problem := read(ctx, s, 7*pageMessages); len(pages) != 7 || problem != nil {
			t.Errorf("a chaser got %d pages of 7, and %v", len(pages), problem)
		}
		if pages, problem := read(ctx, s, 10_000); len(pages) != 0 || problem.Retry() == 0 {
			t.Errorf("a large read got %d pages without a place, and %v", len(pages), problem)
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("they waited %v", waited)
		}
	})
}

func TestEndlessReadsStarveNobody(t *testing.T) {
	const endless = 1 << 30
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(time.Minute)
		defer cancel()
		s := NewServer(evenHome{})
		// persist asks again on each hint, until it has been sent a page, or for ever if the range is endless.
		persist := func(length uint64) (refusals int) {
			for ; ctx.Err() == nil; refusals++ {
				pages, problem := read(ctx, s, length)
				if len(pages) > 0 && length < endless {
					break
				}
				time.Sleep(problem.Retry())
			}
			return refusals
		}
		for range crowd.Places {
			go persist(endless)
		}
		time.Sleep(time.Second)
		if refusals := persist(2 * crowd.SmallRead); ctx.Err() != nil || refusals == 0 || refusals > 4 {
			t.Errorf("a latecomer was turned away %d times, and then: %v", refusals, ctx.Err())
		}
	})
}

// stuck is a link whose other end takes nothing, so it has room for one frame.
type stuck struct {
	tape
	frames atomic.Int32
}

func (s *stuck) Send(...wire.Message) { s.frames.Add(1) }

func (s *stuck) Drained(ctx context.Context) error {
	if s.frames.Load() > 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestSpansDoNotOverflowALinkThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s, to, share := NewServer(evenHome{}), new(stuck), NewShare()
		for range wire.MaxReads {
			request := &wire.Read{Queries: []*wire.Query{{Channel: "square", Limit: new(uint64(0))}}}
			go func() {
				s.Serve(ctx, Request{Read: request, To: to, Share: share, Credit: NewCredit(0), Over: func() {}, Allowed: allowAll})
			}()
		}
		if synctest.Wait(); to.frames.Load() != 1 {
			t.Errorf("the link was sent %d frames", to.frames.Load())
		}
	})
}

func TestAReadThatTakesNothingLosesItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		to     Reader
		window uint32
	}{"empty credits": {new(tape), 1}, "a link that is not read": {new(stuck), math.MaxUint32}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s, credit := NewServer(evenHome{}), NewCredit(c.window)
			request := &wire.Read{Window: c.window, Queries: []*wire.Query{{Channel: "square", Limit: new(uint64(10_000))}}}
			go func() {
				s.Serve(ctx, Request{Read: request, To: c.to, Share: NewShare(), Credit: credit, Over: func() {}, Allowed: allowAll})
			}()
			for range 4 {
				time.Sleep(creditTime / 2)
				credit.Add(0)
			}
			if places, _ := s.Load(); places != 0 {
				t.Errorf("with %s, a read keeps its place", name)
			}
		})
	}
}

var allowAll = forEach(func(string) *wire.Problem { return nil })

func forEach(allowed func(channel string) *wire.Problem) func(...string) []*wire.Problem {
	return func(channels ...string) (problems []*wire.Problem) {
		for _, channel := range channels {
			problems = append(problems, allowed(channel))
		}
		return problems
	}
}

func TestSmallReadsDoNotWaitInTurnForABusyLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewServer(evenHome{}), time.Now()
		var crowd sync.WaitGroup
		for range 200 {
			request, to := slowRead(300)
			request.Credit.Add(math.MaxUint32)
			request.Allowed = func(channels ...string) []*wire.Problem {
				time.Sleep(40 * time.Millisecond)
				return allowAll(channels...)
			}
			crowd.Go(func() {
				if s.Serve(t.Context(), request); to.problem != nil || len(to.queries) == 0 {
					t.Errorf("a read got %+v", to)
				}
			})
		}
		if crowd.Wait(); time.Since(began) > time.Second {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}
