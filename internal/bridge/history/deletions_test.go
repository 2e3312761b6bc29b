package history

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// raidedHome is far away, and deletes its next message during every call.
type raidedHome struct {
	evenHome
	delay time.Duration
	// hearer is the server, if its bridge hears of the deletions.
	hearer *Server

	mu      sync.Mutex
	deleted []chain.ID
}

func (h *raidedHome) deleteOne() []chain.ID {
	time.Sleep(h.delay)
	h.mu.Lock()
	defer h.mu.Unlock()
	before, id := slices.Clone(h.deleted), chain.NewID(1, 0, 0, uint64(len(h.deleted)+1))
	if h.deleted = append(h.deleted, id); h.hearer != nil {
		record := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(2, 0, 0, 1000), Kind: wire.Kind_KIND_DELETION, Payload: id[:]})
		run, err := chain.NewRun(999, chain.Hash{}, record)
		if err != nil {
			panic(err)
		}
		h.hearer.NoteRun("square", run)
	}
	return before
}

func (h *raidedHome) Locate(ctx context.Context, queries []*wire.Query) []Located {
	spans := h.evenHome.Locate(ctx, queries)
	spans[0].Revision = uint64(len(h.deleteOne()))
	return spans
}

func (h *raidedHome) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	run, problem := h.evenHome.Fetch(view, after, through)
	return run.Erase(h.deleteOne()), problem
}

// erasures is a reader that notes for each message whether it came erased.
type erasures struct {
	tape
	erased []bool
}

func (r *erasures) Send(messages ...wire.Message) {
	r.tape.Send(messages...)
	for _, message := range messages {
		if page, ok := message.(*wire.Page); ok {
			run, _ := chain.ParseRun(page.Run)
			for seq := run.After() + 1; seq <= run.Through(); seq++ {
				r.erased = append(r.erased, run.Record(seq).Erased())
			}
		}
	}
}

func TestSteadyDeletionsStarveNoRead(t *testing.T) {
	for name, c := range map[string]struct {
		delay time.Duration
		hears bool
		// erased counts the deletions that the bridge has heard of, or that came before its last load.
		erased int
	}{
		"heard":                  {50 * time.Millisecond, true, 2},
		"heard, by a slow way":   {viewTime, true, 4},
		"unheard, by a slow way": {viewTime, false, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			home, to := &raidedHome{delay: c.delay}, new(erasures)
			s := NewServer(home)
			if c.hears {
				home.hearer = s
			}
			request, _ := slowRead(50)
			request.To, request.Credit = to, NewCredit(math.MaxUint32)
			s.Serve(t.Context(), request)
			want := slices.Concat(slices.Repeat([]bool{true}, c.erased), make([]bool, 50-c.erased))
			if to.problem != nil || !slices.Equal(to.erased, want) {
				t.Errorf("%s: the read ended with %v, and its messages were erased so: %v", name, to.problem, to.erased)
			}
		})
	}
}
