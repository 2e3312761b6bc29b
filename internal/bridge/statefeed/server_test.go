package statefeed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// likes is a home whose every write adds to one count.
type likes struct {
	count, asked atomic.Uint64
	signal       atomic.Pointer[chan<- struct{}]
}

func cursorAt(seq uint64) []byte {
	cursor := chain.NewID(chain.Stamp(seq), 0, 0, seq)
	return cursor[:]
}

func (l *likes) State(_ context.Context, request *wire.Fetch) (*wire.StatePage, *wire.Problem) {
	l.asked.Add(1)
	after, count := chain.IDFromBytes(request.State.After), l.count.Load()
	if uint64(after.Stamp()) != after.Seq() {
		return &wire.StatePage{Lost: true}, nil
	}
	return &wire.StatePage{Cursor: cursorAt(count), Counts: []*wire.StateCount{{Name: "like", Count: count, Seq: count}}}, nil
}

func (l *likes) WatchState(_ string, signal chan<- struct{}) (stop func()) {
	l.signal.Store(&signal)
	return func() { l.signal.Store(nil) }
}

func TestACrowdSharesOneRequestATickAndItsFeedEndsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, ticks = 1000, 50
		home, answers, followers := new(likes), new(atomic.Int64), new(sync.WaitGroup)
		s := NewServer(t.Context(), home, memory.Least)
		for range crowd {
			followers.Go(func() {
				for query, had := (&wire.StateQuery{Count: true, After: cursorAt(0)}), uint64(0); had < ticks; answers.Add(1) {
					page, _ := s.Serve(t.Context(), by("ada", query))
					for _, c := range page.Counts {
						if c.Count <= had {
							t.Errorf("%d followed %d", c.Count, had)
						}
						had = c.Count
					}
					query.After, query.Wait = page.Cursor, true
				}
			})
		}
		for range ticks {
			time.Sleep(400 * time.Millisecond)
			home.count.Add(1)
			*home.signal.Load() <- struct{}{}
		}
		last := time.Now()
		if followers.Wait(); time.Since(last) > longestPace || home.asked.Load() > crowd+ticks || answers.Load() > 15*crowd {
			t.Errorf("it took %v, %d requests to the home and %d answers", time.Since(last), home.asked.Load(), answers.Load())
		}
		foreign := chain.NewID(7, 0, 0, ticks)
		if page, _ := s.Serve(t.Context(), by("ada", &wire.StateQuery{After: foreign[:], Wait: true})); !page.Lost {
			t.Errorf("a cursor of another history got %v", page)
		}
		if time.Sleep(2 * windowTime); home.signal.Load() != nil {
			t.Error("the feed outlives its followers")
		}
	})
}
