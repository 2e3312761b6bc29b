package statefeed

import (
	"bytes"
	"context"
	"fmt"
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

func (*likes) Era() uint64 { return 0 }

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

// twoHistories is a home that has given out one write, and after a rollback has another in its place.
type twoHistories struct {
	era atomic.Uint64
}

func (h *twoHistories) cursorAt(seq uint64) []byte {
	cursor := chain.NewID(chain.Stamp(seq*(h.era.Load()+1)), 0, 0, seq)
	return cursor[:]
}

func (h *twoHistories) State(_ context.Context, request *wire.Fetch) (*wire.StatePage, *wire.Problem) {
	time.Sleep(time.Millisecond)
	if after := request.State.After; !bytes.Equal(after, h.cursorAt(chain.IDFromBytes(after).Seq())) {
		return &wire.StatePage{Lost: true}, nil
	}
	return &wire.StatePage{Cursor: h.cursorAt(1), Entries: []*wire.StateEntry{{Name: fmt.Sprint(h.era.Load()), Seq: 1}}}, nil
}

func (*twoHistories) WatchState(string, chan<- struct{}) (stop func()) { return func() {} }

func (h *twoHistories) Era() uint64 { return h.era.Load() }

func TestACursorThatWasJustGivenIsNotTrustedAcrossARollback(t *testing.T) {
	for _, waits := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, end := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute)
			defer end()
			home := new(twoHistories)
			s := NewServer(ctx, home, memory.Least)
			after := func(cursor []byte) *wire.StatePage {
				page, _ := s.Serve(ctx, by("ada", &wire.StateQuery{After: cursor, Wait: waits}))
				return page
			}
			lost := after(home.cursorAt(0)).Cursor
			home.era.Add(1)
			sound := after(home.cursorAt(0)).Cursor
			// These begin a feed, or a request and the next, which any equal one shares.
			for range 2 {
				go after(sound)
				synctest.Wait()
			}
			if page := after(lost); !page.GetLost() {
				t.Errorf("a lost cursor (waiting: %v) got %v", waits, page)
			}
		})
	}
}

// rolledBack is a home whose writes after the first differ once it has gone back. Its era rises only at the next request.
type rolledBack struct {
	head, history, era atomic.Uint64
	signal             atomic.Pointer[chan<- struct{}]
}

func (h *rolledBack) cursorAt(seq uint64) []byte {
	stamp := seq
	if seq > 1 {
		stamp += 100 * h.history.Load()
	}
	cursor := chain.NewID(chain.Stamp(stamp), 0, 0, seq)
	return cursor[:]
}

func (h *rolledBack) State(_ context.Context, request *wire.Fetch) (*wire.StatePage, *wire.Problem) {
	h.era.Store(h.history.Load())
	after, page := chain.IDFromBytes(request.State.After).Seq(), &wire.StatePage{Cursor: h.cursorAt(h.head.Load())}
	if !bytes.Equal(request.State.After, h.cursorAt(after)) {
		return &wire.StatePage{Lost: true}, nil
	}
	for seq := after + 1; seq <= h.head.Load(); seq++ {
		page.Entries = append(page.Entries, &wire.StateEntry{Name: fmt.Sprint(seq), Seq: seq})
	}
	return page, nil
}

func (h *rolledBack) WatchState(_ string, signal chan<- struct{}) (stop func()) {
	h.signal.Store(&signal)
	return func() {}
}

func (h *rolledBack) Era() uint64 { return h.era.Load() }

func TestAnIdleFeedTakesNoPageOfAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer end()
		home := new(rolledBack)
		s := NewServer(ctx, home, memory.Least)
		after := func(cursor []byte, waits bool) *wire.StatePage {
			brief, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			page, _ := s.Serve(brief, by("ada", &wire.StateQuery{After: cursor, Wait: waits}))
			return page
		}
		home.head.Store(1)
		sound := after(home.cursorAt(0), false).Cursor
		// This follower leaves its feed idle.
		after(sound, true)
		home.head.Store(2)
		*home.signal.Load() <- struct{}{}
		lost := after(sound, false).Cursor
		home.history.Store(1)
		home.head.Store(3)
		if page := after(lost, true); !page.GetLost() {
			t.Errorf("a lost cursor got %v", page)
		}
	})
}
