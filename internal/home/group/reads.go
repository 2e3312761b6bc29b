package group

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	confirmTime = time.Second
	// upkeepConfirmTime is for work between bridges, which no client waits for and no other seat can do instead.
	// A follower needs two round trips.
	upkeepConfirmTime = 3 * time.Second
	// nearFuture is how far ahead a query's end may lie and still be waited for.
	nearFuture = time.Second
	// recentTime is how old the committed time may be before an open-ended query renews it.
	recentTime = time.Second
)

// waiter waits for a confirmed read, or else for committed group time to reach timeMs.
type waiter struct {
	request uint64
	timeMs  int64
	// The wait ends limit after began, or later on a starved machine.
	began, limit time.Duration
	done         func(Confirmation, *wire.Problem)
}

// Confirm calls done once this seat has applied all that its group had saved when Confirm was
// called, or with a problem within about a second, unless the machine is starved. It never blocks,
// and writes nothing.
func (h *Host) Confirm(shard uint32, done func(Confirmation, *wire.Problem)) {
	s := h.seat(shard)
	if s == nil {
		done(Confirmation{}, notSeated(shard))
		return
	}
	s.wait(waiter{limit: confirmTime, done: done})
}

// Committed returns the group time through which this seat has applied a shard's log, or 0 if it has no such seat.
func (h *Host) Committed(shard uint32) chain.Stamp {
	if s := h.seat(shard); s != nil {
		return chain.Stamp(s.committed.Load())
	}
	return 0
}

func (s *seat) wait(w waiter) {
	w.began = time.Since(s.host.started)
	queued := s.do(func() {
		if w.timeMs == 0 {
			w.request = s.core.Confirm()
		} else {
			s.core.WantTime(w.timeMs)
		}
		s.waiters = append(s.waiters, w)
	})
	if !queued {
		w.done(Confirmation{}, notSeated(s.shard))
	}
}

// repeatWishes asks again for the earliest time that someone waits for, which any tick entry may serve.
func (s *seat) repeatWishes() {
	earliest := int64(0)
	for _, w := range s.waiters {
		if w.timeMs != 0 && (earliest == 0 || w.timeMs < earliest) {
			earliest = w.timeMs
		}
	}
	if earliest != 0 {
		s.core.WantTime(earliest)
	}
}

func (s *seat) release(now time.Duration) {
	confirmed := s.core.Confirmed()
	if len(s.waiters) == 0 {
		return
	}
	status, committedMs := s.status(), chain.Stamp(s.core.Progress().Stamp).UnixMilli()
	confirmation := Confirmation{Epoch: status.Epoch, TimeMs: s.core.Trusted().UnixMilli(), Leader: status.Leader, groupMs: s.core.Now().UnixMilli()}
	confirmation.Level, confirmation.Verdict = s.core.Progress().Level, s.verdict
	confirmation.Mark, confirmation.Cutoff = marks.Of(status.Epoch, s.core.Progress()), apply.CutoffOf(s.core.Progress())
	confirmation.Gaps = s.disk.Gaps()
	s.lateCommit.share(s.core.Stalls(), s.core.StallsThrough())
	s.confirmedMs.Store(confirmation.groupMs)
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		var problem *wire.Problem
		switch {
		case !status.Cleared:
			problem = unavailable("this bridge's seat in shard %d is waiting for %s", s.shard, status.Waiting)
		case w.request <= confirmed && w.timeMs <= committedMs:
		case now < w.began+s.core.Stretch(w.limit):
			return false
		default:
			problem = unavailable("shard %d has no quorum within reach of this bridge", s.shard)
		}
		s.answers.put(func() { w.done(confirmation, problem) })
		return true
	})
}

// await is wait for a caller that may block.
func (s *seat) await(ctx context.Context, timeMs int64, limit time.Duration) (Confirmation, *wire.Problem) {
	type result struct {
		confirmation Confirmation
		problem      *wire.Problem
	}
	results := make(chan result, 1)
	s.wait(waiter{timeMs: timeMs, limit: limit, done: func(c Confirmation, p *wire.Problem) {
		results <- result{c, p}
	}})
	select {
	case r := <-results:
		return r.confirmation, r.problem
	case <-ctx.Done():
		return Confirmation{}, unavailable("the read was given up: %v", ctx.Err())
	}
}

// Locate resolves queries on one shard's channels. Each span holds every message acknowledged
// before the call.
func (h *Host) Locate(ctx context.Context, shard uint32, queries []*wire.Query) ([]*wire.Span, *wire.Problem) {
	s := h.seat(shard)
	if s == nil {
		return nil, notSeated(shard)
	}
	confirmation, problem := s.await(ctx, 0, confirmTime)
	if problem != nil {
		return nil, problem
	}
	return h.Resolve(ctx, shard, confirmation, queries)
}

// Resolve is Locate for a caller that has a confirmation. Each span holds every message acknowledged
// before that was asked for.
func (h *Host) Resolve(ctx context.Context, shard uint32, confirmation Confirmation, queries []*wire.Query) (spans []*wire.Span, problem *wire.Problem) {
	s := h.seat(shard)
	if s == nil {
		return nil, notSeated(shard)
	}
	needMs, wantMs := timeWanted(queries, s.confirmedMs.Load(), chain.Stamp(s.committed.Load()))
	if needMs != 0 || wantMs != 0 && !s.status().unsettled {
		// An open-ended answer is right with any committed time, so only a bounded one can fail here.
		// The other leaves its caller time to take the answer.
		if deadline, ok := ctx.Deadline(); ok && needMs == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
			defer cancel()
		}
		_, problem = s.await(ctx, wantMs, nearFuture+confirmTime)
		if problem != nil && chain.Stamp(s.committed.Load()).UnixMilli() < needMs {
			return nil, problem
		}
	}
	problem = s.readForClient(confirmation.Epoch, func() error {
		view, err := s.disk.View()
		if err != nil {
			return err
		}
		defer view.Close()
		placed, err := view.FollowMoved(s.lateCommit.correctGuesses(queries, s.confirmedMs.Load()))
		if err == nil {
			spans, err = view.Spans(placed)
		}
		return err
	})
	if problem != nil {
		return nil, problem
	}
	m := h.netmap.Load()
	for i, query := range queries {
		epoch := confirmation.Epoch
		if query.After.GetTimeMs() < chain.Stamp(s.disk.Import().GetStamp()).UnixMilli() {
			// The cursor may be from the network that was exported, which had epochs of its own.
			epoch = chain.MaxEpoch
		}
		if problem := checkQuery(query, m.Home(query.Channel) == shard, epoch); problem != nil {
			spans[i] = &wire.Span{Problem: problem}
		}
	}
	return spans, nil
}

// timeWanted returns the committed time that bounded queries need, and that all would like. Each
// is 0 if it has been reached.
func timeWanted(queries []*wire.Query, nowMs int64, committed chain.Stamp) (needMs, wantMs int64) {
	for _, query := range queries {
		before := chain.IDFromBytes(query.BeforeId)
		switch endMs := before.Stamp().UnixMilli() + 1; {
		case before.IsZero() || endMs > nowMs+nearFuture.Milliseconds():
			if query.BeforeSeq == 0 && committed.UnixMilli() < nowMs-recentTime.Milliseconds() {
				wantMs = max(wantMs, nowMs-recentTime.Milliseconds()/2)
			}
		case before.Seq() != 0 && before.Stamp() <= committed:
		case endMs > committed.UnixMilli():
			needMs = max(needMs, endMs)
		}
	}
	return needMs, max(needMs, wantMs)
}

func checkQuery(query *wire.Query, atHome bool, epoch uint32) *wire.Problem {
	isID := func(raw []byte) bool { return len(raw) == 0 || len(raw) == len(chain.ID{}) }
	switch {
	case !atHome:
		return wire.Problemf(wire.Code_CODE_INVALID, "the channel has another home shard")
	case !isID(query.AfterId) || !isID(query.BeforeId) || !isID(query.MessageId):
		return wire.Problemf(wire.Code_CODE_INVALID, "a message ID has 16 bytes")
	case query.After.GetEpoch() > epoch:
		return unavailable("the cursor is of epoch %d, and this bridge's map has epoch %d", query.After.Epoch, epoch)
	}
	return nil
}

// read runs a read of the disk, and vouches that the seat was cleared in the epoch throughout.
func (s *seat) read(epoch uint32, read func() error) *wire.Problem {
	before, ok := s.enter()
	if !ok {
		return notSeated(s.shard)
	}
	defer s.users.Done()
	if !before.Cleared {
		return unavailable("this bridge's seat in shard %d is waiting for %s", s.shard, before.Waiting)
	}
	imported := s.disk.Import()
	if problem := apply.ProblemOfImport(imported); problem != nil {
		return problem
	}
	err := read()
	for until := time.Now().Add(mendWait); errors.Is(err, store.ErrRotten) && time.Now().Before(until) && rest(s.ctx, mendInterval/2); {
		err = read()
	}
	if s.disk.Import() != imported {
		return unavailable("an import into shard %d has begun", s.shard)
	}
	if now := s.host.netmap.Load().Shards[s.shard].Epoch; now != epoch || before.Epoch != epoch {
		return unavailable("shard %d has epoch %d here, not %d", s.shard, now, epoch)
	}
	if err != nil {
		return unavailable("%v", err)
	}
	return nil
}

// Page returns a channel's records from after+1 to through, cut once they reach chain.RunBytes,
// and checked against the stored chain.
func (h *Host) Page(channel string, epoch uint32, after, through uint64) (run chain.Run, problem *wire.Problem) {
	shard := h.netmap.Load().Home(channel)
	s := h.seat(shard)
	if s == nil {
		return run, notSeated(shard)
	}
	problem = s.readForClient(epoch, func() (err error) {
		run, err = s.disk.Page(channel, after, through)
		return err
	})
	return run, problem
}

// Head returns the empty run at the channel's locally applied head, and the epoch.
func (h *Host) Head(channel string) (run chain.Run, epoch uint32, problem *wire.Problem) {
	m := h.netmap.Load()
	shard := m.Home(channel)
	s := h.seat(shard)
	if epoch = m.Shards[shard].Epoch; s == nil {
		return run, epoch, notSeated(shard)
	}
	problem = s.readForClient(epoch, func() error {
		head, err := s.disk.Head(channel)
		if err == nil {
			run, err = chain.NewRun(head.ID.Seq(), head.Hash, nil)
		}
		return err
	})
	return run, epoch, problem
}
