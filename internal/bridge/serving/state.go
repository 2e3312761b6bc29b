package serving

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stateRequests are a link's reads of state that have yet to be answered.
type stateRequests struct {
	mu      sync.Mutex
	pending map[uint64]stateRequest
	// turn lets one answer at a time into the link's queue, so that a live message waits behind no more.
	turn chan struct{}
	pass intake.Pass
	// readingUntil is readPause after the last request.
	readingUntil time.Duration
}

type stateRequest struct {
	channel string
	// waits is set in a follower's, which may be held.
	waits  bool
	cancel context.CancelCauseFunc
}

// alike counts a link's followers and its other reads apart, since followers never give their places up.
func (r *stateRequests) alike(request stateRequest) (count int) {
	for _, other := range r.pending {
		if other.waits == request.waits {
			count++
		}
	}
	return count
}

func (r *stateRequests) add(id uint64, request stateRequest, room *readRoom) *wire.Problem {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.pending[id].cancel != nil:
		return wire.Problemf(wire.Code_CODE_INVALID, "a read needs an id of its own")
	case len(r.pending) >= keyed.MaxRequests:
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "a link can have %d reads of state at once", keyed.MaxRequests).WithRetry(StartingWait)
	case !room.admits(r.alike(request)):
		return errNoReadRoom
	case r.pending == nil:
		r.pending, r.turn = map[uint64]stateRequest{}, make(chan struct{}, 1)
	}
	r.pending[id] = request
	return nil
}

// A link's first request after readPause can wait a little, and the pages or reads that follow it cannot.
const readPause = time.Second

// pauses notes a request, and reports whether it is such a first one.
func (r *stateRequests) pauses(now time.Duration) (paused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	paused, r.readingUntil = now >= r.readingUntil, now+readPause
	return paused
}

func (r *stateRequests) cancel(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if request, found := r.pending[id]; found {
		request.cancel(nil)
	}
}

// holdToRights denies the requests that the rights do not cover. In a quiet channel they would otherwise wait on for wire.StateWait.
func (r *stateRequests) holdToRights(rights access.Rights, networkMs int64) (untilMs int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	untilMs = math.MaxInt64
	for _, request := range r.pending {
		if denial := rights.CheckRead(request.channel, networkMs); denial != nil {
			request.cancel(denial)
		} else {
			untilMs = min(untilMs, rights.ReadUntil(request.channel))
		}
	}
	return untilMs
}

// denialOf is nil unless holdToRights has ended the request.
func denialOf(request context.Context) *wire.Problem {
	denial, _ := errors.AsType[*wire.Problem](context.Cause(request))
	return denial
}

func (r *stateRequests) remove(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.pending, id)
}

func (s *session) startStateRead(id wire.LinkID, read *wire.Read) {
	// A first answer must not wait for one that may be held.
	s.answer.complete()
	ctx, cancel := context.WithCancelCause(s.ctx)
	problem := s.payForReads(1 + len(read.State.About)/aboutPerRead)
	if err := keyed.CheckQuery(read.State); err != nil {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	} else if problem == nil && len(read.State.After)+len(read.State.From) == 0 {
		problem = s.shed()
	}
	if problem == nil {
		problem = s.states.add(read.Id, stateRequest{read.State.Channel, read.State.Wait, cancel}, &s.server.readRoom)
	}
	if problem != nil {
		cancel(nil)
		s.reply(&wire.ReadEnd{Id: read.Id, Problem: problem})
		return
	}
	read.State.Patient = s.states.pauses(s.server.Hub.Now())
	s.server.readRoom.running.Add(1)
	go func() {
		defer s.server.readRoom.running.Add(-1)
		defer cancel(nil)
		defer s.states.remove(read.Id)
		problem := s.serveState(ctx, id, read)
		if problem != nil && ctx.Err() != nil {
			problem = denialOf(ctx)
		}
		if problem != nil {
			s.reply(&wire.ReadEnd{Id: read.Id, Problem: problem})
		}
	}()
}

// shed refuses a write, or the start of a read, for which the bridge has no room. Followers' changes merge instead.
func (s *session) shed() *wire.Problem {
	return s.server.shedding.judge(s.server.Hub.Now(), &s.states.pass)
}

// aboutPerRead messages cost a home about what a query of history does.
const aboutPerRead = 10

func (s *session) serveState(ctx context.Context, id wire.LinkID, read *wire.Read) *wire.Problem {
	channel := read.State.Channel
	if problem := s.checkStateRead(id, channel, 0); problem != nil {
		return problem
	}
	// One that waits is answered from memory, so it goes to the home while a revocation may have been missed.
	read.State.Wait = read.State.Wait && s.server.inTouch()
	page, problem := s.server.state.Serve(ctx, read.State)
	if problem != nil {
		return problem
	}
	held, release := s.server.History.Hold(ctx, reader{s.link, s}, page.SizeVT())
	defer release()
	select {
	case s.states.turn <- struct{}{}:
		defer func() { <-s.states.turn }()
	case <-held.Done():
	}
	if held.Err() != nil || s.link.Drained(held) != nil || s.server.Scheduler.AwaitPages(held, schedule.History, page.SizeVT()) != nil {
		return history.Explain(held, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing"))
	}
	// The right may have ended meanwhile.
	if problem := s.checkStateRead(id, channel, chain.IDFromBytes(page.Cursor).Stamp().UnixMilli()); problem != nil {
		return problem
	}
	page.Id = read.Id
	s.reply(page)
	return nil
}

// checkStateRead judges a request, or its answer of a date.
func (s *session) checkStateRead(id wire.LinkID, channel string, dateMs int64) (problem *wire.Problem) {
	s.server.Hub.Do(hub.Behind, func(now time.Duration) {
		if problem = cmp.Or(s.server.Feeds.CheckDate(now, s.server.Maps.Current().Home(channel), dateMs), s.checkReadLocked(now, id, channel)); problem == nil {
			s.server.Roster.NoteHeld(id, channel)
		}
	})
	return problem
}

const (
	// statePoll is a fraction of the tick in which the heads of state logs come.
	statePoll = 50 * time.Millisecond
	// stateSilence from a home is more than an election takes.
	stateSilence = 2500 * time.Millisecond
)

// stateHomes is the state server's way to every channel's home. It watches a state log's head as a peer does a channel's.
type stateHomes struct {
	server *Server
	// watches need the hub's lock. They are nil while nothing polls them.
	watches map[*stateWatch]bool
}

type stateWatch struct {
	head   *feed.Watched
	told   uint32
	signal chan<- struct{}
}

func (h *stateHomes) State(ctx context.Context, query *wire.StateQuery) (*wire.StatePage, *wire.Problem) {
	shard := h.server.Maps.Current().Home(query.Channel)
	var problem *wire.Problem
	h.server.Hub.Do(hub.Behind, func(now time.Duration) { problem = h.server.Feeds.Stalled(now, shard) })
	if problem != nil {
		return nil, problem
	}
	frame, problem := askSource(ctx, h.server, shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
		return h.server.call(ctx, shard, seat, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
			return &wire.Fetch{Id: id, Channel: query.Channel, Epoch: h.server.Maps.Current().Shards[shard].Epoch, State: query}
		})
	})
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
