package history

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

// behind is a link that takes the spans and then nothing. It counts the reads that end with a hint.
type behind struct {
	tape
	hinted *atomic.Int32
	writes atomic.Int32
}

func (b *behind) Drained(ctx context.Context) error {
	if b.writes.Add(1) > 1 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (b *behind) Send(messages ...wire.Message) {
	if end, ok := messages[0].(*wire.ReadEnd); ok && end.Problem.GetCode() == wire.Code_CODE_OVERLOADED && end.Problem.Retry() > 0 {
		b.hinted.Add(1)
	}
}

func TestPagesThatWaitForSlowLinksKeepToTheirRoom(t *testing.T) {
	const room, readers = 2 << 20, 600
	for _, channels := range []int{1, readers} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s, hinted, before := NewServer(evenHome{}), new(atomic.Int32), heap.LiveBytes()
			s.LimitCache(room)
			for i := range readers {
				screenful := &wire.Read{Window: math.MaxUint32, Queries: []*wire.Query{{Channel: fmt.Sprint(i % channels), Limit: new(uint64(50))}}}
				go s.Serve(ctx, Request{
					Read: screenful, To: &behind{hinted: hinted}, Share: NewShare(), Credit: NewCredit(screenful.Window),
					Over: func() {}, Allowed: allowAll,
				})
			}
			time.Sleep(time.Second)
			if held := heap.LiveBytes() - before; held > 4*room {
				t.Errorf("readers of %d channels hold %d KiB", channels, held>>10)
			}
			if shared := channels == 1; shared != (hinted.Load() == 0) {
				t.Errorf("%d readers of %d channels were told to come back", hinted.Load(), channels)
			}
			if pages, problem := read(ctx, s, 300); len(pages) != 3 || problem != nil {
				t.Errorf("beside them a sound link got %d pages of 3, and %v", len(pages), problem)
			}
		})
	}
}

func TestPagesThatHaveBeenSentTakeNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(evenHome{})
		s.LimitCache(1 << 20)
		if pages, problem := read(t.Context(), s, 30*pageMessages); len(pages) != 30 || problem != nil {
			t.Errorf("a read got %d pages of 30, and %v", len(pages), problem)
		}
	})
}

// stuckHome counts its fetches, which last until it is freed.
type stuckHome struct {
	evenHome
	fetching *atomic.Int32
	freed    chan struct{}
}

func (h stuckHome) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	h.fetching.Add(1)
	<-h.freed
	return h.evenHome.Fetch(view, after, through)
}

func TestTheLargePagesThatAreBeingLoadedKeepToTheBudget(t *testing.T) {
	for budget, want := range map[memory.Budget]int32{memory.Least: 8, memory.Ample: maxLoads} {
		synctest.Test(t, func(t *testing.T) {
			home := stuckHome{fetching: new(atomic.Int32), freed: make(chan struct{})}
			defer close(home.freed)
			s := NewServer(home)
			s.LimitCache(budget.Pages())
			s.cache.lastLarge.Store(true)
			for i := range 2 * maxLoads {
				s.cache.request(t.Context(), piece{View: View{Channel: fmt.Sprint(i)}, through: 1}, 0)
			}
			if synctest.Wait(); home.fetching.Load() != want {
				t.Errorf("with %d MiB, it loads %d pages at once", budget>>20, home.fetching.Load())
			}
		})
	}
}

func TestSmallPagesTakeAllLoadsAndNoneIsLoadedForReadsThatHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := stuckHome{fetching: new(atomic.Int32), freed: make(chan struct{})}
		s := NewServer(home)
		s.LimitCache(memory.Least.Pages())
		givenUp, giveUp := context.WithCancel(t.Context())
		ask := func(ctx context.Context, channel int) *page {
			defer synctest.Wait()
			return s.cache.request(ctx, piece{View: View{Channel: fmt.Sprint(channel)}, through: 1}, 0)
		}
		for channel := range 1000 {
			ask(givenUp, channel)
		}
		shared := ask(t.Context(), 500)
		giveUp()
		close(home.freed)
		if synctest.Wait(); home.fetching.Load() != maxLoads+1 || shared.problem != nil {
			t.Errorf("it has loaded %d pages, and one that is still wanted has %v", home.fetching.Load(), shared.problem)
		}
		if again := ask(t.Context(), 600); again.problem != nil || again.Len() != 1 {
			t.Errorf("a page that had been dropped has %v", again.problem)
		}
	})
}
