package serving

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// statePoll is a fraction of the tick in which the heads of state logs come.
	statePoll = 50 * time.Millisecond
	// stateSilence from a home is more than an election takes.
	stateSilence = 2500 * time.Millisecond
)

// stateHomes is the state server's way to every channel's home. It watches a state log's head as a peer does a channel's.
type stateHomes struct {
	server *Server
	sizes  pageSizes
	eras   eras
	// watches need the hub's lock. They are nil while nothing polls them.
	watches map[*stateWatch]bool
}

// eras counts the links over which seats have answered. Hosts that have gone back to old copies answer only over new ones.
type eras struct {
	count atomic.Uint64

	mu     sync.Mutex
	bySeat map[string]wire.LinkID
}

func (e *eras) noteAnswer(seat string, via wire.LinkID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.bySeat == nil {
		e.bySeat = map[string]wire.LinkID{}
	}
	if e.bySeat[seat] != via {
		e.bySeat[seat] = via
		e.count.Add(1)
	}
}

func (h *stateHomes) Era() uint64 { return h.eras.count.Load() }

type stateWatch struct {
	head   *feed.Watched
	told   uint32
	signal chan<- struct{}
}

func (h *stateHomes) State(ctx context.Context, request *wire.Fetch) (*wire.StatePage, *wire.Problem) {
	shard := h.server.Maps.Current().Home(request.State.Channel)
	var problem *wire.Problem
	h.server.Hub.Do(hub.Behind, func(now time.Duration) { problem = h.server.Feeds.Stalled(now, shard) })
	if problem != nil {
		return nil, problem
	}
	return askSource(ctx, h.server, shard, func(ctx context.Context, seat string) (*wire.StatePage, *wire.Problem) {
		return askIndexed(ctx, seat, h.server.Maps.Current().Shards[shard].Seats[:], func(ctx context.Context, seat string, prompt bool) (*wire.StatePage, *wire.Problem) {
			return h.ask(ctx, shard, seat, request, prompt)
		})
	})
}

type askSeat func(ctx context.Context, seat string, prompt bool) (*wire.StatePage, *wire.Problem)

// askIndexed passes a read on if its seat is still building its index. If the others are no better, the read waits for that.
func askIndexed(ctx context.Context, seat string, seats []string, ask askSeat) (*wire.StatePage, *wire.Problem) {
	page, problem := ask(ctx, seat, true)
	if !page.GetUnindexed() {
		return page, problem
	}
	if page, problem := askOthers(ctx, seat, seats, ask); page != nil || problem != nil {
		return page, problem
	}
	return ask(ctx, seat, false)
}

// askOthers returns the first page, or else any hint to retry.
func askOthers(ctx context.Context, unindexed string, seats []string, ask askSeat) (_ *wire.StatePage, hint *wire.Problem) {
	// The rest is left for the first seat.
	ctx, cancel := context.WithTimeout(ctx, feed.CallTime/2)
	defer cancel()
	type answer struct {
		page    *wire.StatePage
		problem *wire.Problem
	}
	answers, asked := make(chan answer, len(seats)), 0
	for _, seat := range seats {
		if seat != unindexed && seat != "" {
			asked++
			go func() {
				page, problem := ask(ctx, seat, true)
				answers <- answer{page, problem}
			}()
		}
	}
	for range asked {
		if a := <-answers; a.problem.GetCode() == wire.Code_CODE_OVERLOADED {
			hint = a.problem
		} else if a.problem == nil && !a.page.Unindexed {
			return a.page, nil
		}
	}
	return nil, hint
}

func (h *stateHomes) ask(ctx context.Context, shard uint32, seat string, request *wire.Fetch, prompt bool) (*wire.StatePage, *wire.Problem) {
	began, pageBytes := time.Now(), h.sizes.fit(seat, int(request.PageBytes))
	var via wire.LinkID
	frame, problem := h.server.call(ctx, shard, seat, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
		via = h.server.Trunks.To(seat, wire.Role_ROLE_PAGES).Link
		return &wire.Fetch{
			Id: id, Channel: request.State.Channel, Epoch: h.server.Maps.Current().Shards[shard].Epoch,
			State: request.State, Payer: request.Payer, PageBytes: uint32(pageBytes), Prompt: prompt,
		}
	})
	if frame.GetStatePage() != nil {
		h.eras.noteAnswer(seat, via)
	}
	if pageBytes > 0 {
		h.sizes.note(seat, frame.GetStatePage().SizeVT(), time.Since(began))
	}
	if problem == nil && frame.GetStatePage() == nil {
		problem = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v", keyed.ErrNoState)
	}
	return frame.GetStatePage(), problem
}

func (h *stateHomes) WatchState(channel string, signal chan<- struct{}) (stop func()) {
	w := &stateWatch{signal: signal}
	h.server.Hub.Do(hub.Behind, func(time.Duration) {
		if h.watches == nil {
			h.watches = map[*stateWatch]bool{}
			go h.keepPolling()
		}
		w.head, h.watches[w] = h.server.Feeds.Watch(wire.StateLog(channel), false), true
	})
	return func() {
		h.server.Hub.Do(hub.Behind, func(time.Duration) {
			w.head.Release()
			delete(h.watches, w)
		})
	}
}

func (h *stateHomes) keepPolling() {
	for more := true; more; more = h.poll() {
		time.Sleep(statePoll)
	}
}

func (h *stateHomes) poll() (more bool) {
	return hub.Get(h.server.Hub, hub.Intake, func(now time.Duration) bool {
		for w := range h.watches {
			if w.told != w.head.Version || now-w.head.ConfirmedAt() > stateSilence {
				w.told = w.head.Version
				select {
				case w.signal <- struct{}{}:
				default:
				}
			}
		}
		if len(h.watches) == 0 {
			h.watches = nil
		}
		return h.watches != nil
	})
}
