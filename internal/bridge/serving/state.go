package serving

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/bridge/statefeed"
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
	pace changesPace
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
	return s.server.shedding.judge(s.server.Hub.Now(), s.budget.pass)
}

// aboutPerRead messages cost a home about what a query of history does.
const aboutPerRead = 10

func (s *session) serveState(ctx context.Context, id wire.LinkID, read *wire.Read) *wire.Problem {
	channel := read.State.Channel
	if problem := s.checkStateRead(id, channel, 0); problem != nil {
		return problem
	}
	to := reader{s.link, s}
	if problem := s.server.History.Admits(to); problem != nil && !read.State.Wait {
		return problem
	}
	// Nothing is answered from memory while a revocation may have been missed.
	request := statefeed.Request{StateQuery: read.State, User: s.user, FromHome: !s.server.inTouch()}
	request.PageBytes = s.states.pace.fit(s.server.Hub.Now(), chain.IDFromBytes(read.State.After))
	page, problem := s.server.state.Serve(ctx, request)
	if problem != nil {
		return problem
	}
	held, release := s.server.History.Hold(ctx, to, page, statefeed.Footprint(page))
	defer release()
	select {
	case s.states.turn <- struct{}{}:
		defer func() { <-s.states.turn }()
	case <-held.Done():
	}
	if held.Err() != nil || !s.awaitRoomForState(held, page.SizeVT()) {
		return history.Explain(held, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing"))
	}
	// The right may have ended meanwhile.
	cursor := chain.IDFromBytes(page.Cursor)
	if problem := s.checkStateRead(id, channel, cursor.Stamp().UnixMilli()); problem != nil {
		return problem
	}
	if page.More && len(read.State.After) > 0 {
		s.states.pace.cut(s.server.Hub.Now(), cursor)
	}
	s.reply(&wire.StatePage{
		Id: read.Id, Entries: page.Entries, Counts: page.Counts, Cursor: page.Cursor, More: page.More, Next: page.Next,
		Lost: page.Lost, KnowsAuthors: page.KnowsAuthors, CursorsMaySpan: page.CursorsMaySpan,
	})
	return nil
}

func (s *session) awaitRoomForState(ctx context.Context, bytes int) bool {
	// A crowd's answers of this size take less than its live messages do, and must not wait behind downloads.
	const smallAnswer = 16 << 10
	return s.link.Drained(ctx) == nil && s.server.Scheduler.AwaitPages(ctx, schedule.History, bytes) == nil &&
		(bytes <= smallAnswer || s.server.History.AwaitFlight(ctx, reader{s.link, s}, bytes, crowd.Small) == nil)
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
