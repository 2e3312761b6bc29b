package turns

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// seat has all its turns taken, and gives one of them to its requests in the order that it notes.
type seat struct {
	Turns
	t      *testing.T
	open   func()
	asking sync.WaitGroup

	mu      sync.Mutex
	served  []uint64
	refused map[uint64]int
}

func newSeat(t *testing.T) *seat {
	s := &seat{t: t, refused: map[uint64]int{}}
	for range most() {
		done, _ := s.Take(t.Context(), Reads, 0)
		s.open = func() { done(0, 0) }
	}
	return s
}

// ask has a page take a millisecond.
func (s *seat) ask(lane Lane, payer uint64, rows, bytes int) {
	s.asking.Go(func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), LongestWait)
		defer cancel()
		done, err := s.Take(ctx, lane, payer)
		s.mu.Lock()
		if errors.Is(err, ErrBusy) {
			s.refused[payer]++
			s.mu.Unlock()
			return
		}
		s.served = append(s.served, payer)
		s.mu.Unlock()
		time.Sleep(time.Millisecond)
		done(rows, bytes)
	})
}

func (s *seat) serve() {
	synctest.Wait()
	s.open()
	s.asking.Wait()
}

func TestDearPagesWaitBehindAnotherUsersCheapOnes(t *testing.T) {
	for name, dear := range map[string][2]int{"rows": {4096, 0}, "bytes": {32, 1 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			s := newSeat(t)
			for range 500 {
				s.ask(Reads, 1, dear[0], dear[1])
			}
			synctest.Wait()
			for range 10 {
				s.ask(Reads, 2, 1, 100)
			}
			if s.serve(); slices.Contains(s.served[11:], 2) || len(s.served) != 510 {
				t.Errorf("with pages dear in %s, %d were served, beginning with %v", name, len(s.served), s.served[:20])
			}
		})
	}
}

func TestACrowdOfReadersHoldsUpNoFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSeat(t)
		for user := range uint64(900) {
			s.ask(Reads, 10+user, 1, 100)
		}
		time.Sleep(time.Millisecond)
		s.ask(Changes, 1, 1, 100)
		if s.serve(); slices.Index(s.served, 1) != 0 {
			t.Errorf("the feed came after %d reads", slices.Index(s.served, 1))
		}
	})
}

func TestAFloodIsRefusedBeforeItsWorkAndLeavesRoomAndNoTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, room := newSeat(t), roomPerTurn*most()
		for range room/2 + 100 {
			s.ask(Reads, 1, 4096, 0)
		}
		synctest.Wait()
		s.ask(Reads, 2, 1, 100)
		synctest.Wait()
		s.mu.Lock()
		if s.refused[1] != 100 || s.refused[2] != 0 {
			t.Errorf("refused at once: %v", s.refused)
		}
		s.mu.Unlock()
		s.asking.Wait()
		if s.serve(); len(s.served) > 0 || s.refused[1] != room/2+100 {
			t.Errorf("%d pages were made for callers that had gone, and %v refused", len(s.served), s.refused)
		}
		time.Sleep(2 * mostDebt)
		s.ask(Reads, 0, 1, 100)
		if s.asking.Wait(); len(s.served) != 1 || len(s.lanes[Reads].accounts) != 1 {
			t.Errorf("later, %d were served and %d accounts kept", len(s.served), len(s.lanes[Reads].accounts))
		}
	})
}
