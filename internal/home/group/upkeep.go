package group

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
)

const (
	// A purge is followed by purgeRests times as long a rest, within these bounds. With a cutoff and a
	// sweep every 30 s, the longer leaves a purge two of the five minutes in which text must be gone.
	purgeRests                    = 100
	leastPurgeRest, mostPurgeRest = 10 * time.Second, 2 * time.Minute
	// purgeTurn is how long a purge rewrites either sort of old state, before it looks for deleted posts again.
	purgeTurn = 30 * time.Second
	// mostPurgeRound bounds a long purge together with its rest.
	mostPurgeRound = 3 * time.Minute
	// rewriteOfAByte is that of a disk which writes 50 MB/s.
	rewriteOfAByte = 20 * time.Nanosecond
	// purgeNotice lets the other seats take the entries that a purge drops from the log.
	purgeNotice = time.Second

	scrubDelay, scrubRest = 5 * time.Second, time.Hour
	// An audit reads through the cache, which the peers that return after a start need first.
	auditDelay = 10 * time.Minute
)

var errLogNeeded = errors.New("a seat cannot drop its log yet")

// startUpkeep purges, checks and mends a store, until the function that it returns has returned.
func (h *Host) startUpkeep(s *store.Store) (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var running sync.WaitGroup
	h.sifter.folders.Store(newFolderSifting(h.sifter, s))
	mended := make(chan struct{}, 1)
	running.Go(func() { h.keepPurging(ctx, s) })
	running.Go(func() { h.keepErasing(ctx, s) })
	running.Go(func() { h.keepJudgingLeftovers(ctx, s) })
	running.Go(func() { h.keepSpreadingDeletions(ctx, s) })
	running.Go(func() { h.keepPurgingStrays(ctx, s) })
	running.Go(func() { h.sifter.keepSifting(ctx, s) })
	running.Go(func() { h.keepSearchingTraces(ctx) })
	running.Go(func() { h.keepScrubbing(ctx, s) })
	running.Go(func() { h.keepMending(ctx, s, mended) })
	running.Go(func() { h.keepAuditing(ctx, mended) })
	return func() {
		cancel()
		running.Wait()
	}
}

// rest waits, and reports whether the work should go on.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (h *Host) keepPurging(ctx context.Context, s *store.Store) {
	pace := purgePace{store: s}
	for pause := purgeNotice; h.restWhileSeated(ctx, pause); {
		if err := s.RetryRemovals(); err != nil {
			h.config.Logger.Warn("deleted text may stay on the disk for now", "error", err)
			rest(ctx, leastPurgeRest)
		}
		residue, err := s.Residue()
		if pause = purgeNotice; err == nil && (len(residue.Logs) == 0 || !rest(ctx, purgeNotice)) {
			continue
		}
		if pace.begin(); err == nil {
			err = h.purge(ctx, s, residue)
		}
		if err == nil && residue.Unfinished {
			h.metrics.purges.Inc()
			continue
		}
		if earned := pace.end(); h.folder.Space() == savepb.Space_SPACE_AMPLE {
			pause = max(earned, leastPurgeRest)
		}
		switch {
		case err == nil:
			h.metrics.purges.Inc()
		case ctx.Err() == nil:
			h.config.Logger.Warn("deleted text stays on the disk for now", "error", err)
			pause = leastPurgeRest
		}
	}
}

// purgePace times a purge over all its turns.
type purgePace struct {
	store  interface{ RewrittenBytes() uint64 }
	began  time.Time
	before uint64
}

// begin goes before each turn.
func (p *purgePace) begin() {
	if p.began.IsZero() {
		p.began, p.before = time.Now(), p.store.RewrittenBytes()
	}
}

// end says how long a rest the purge has earned. Time beyond what its bytes take to write was a wait, and no work.
func (p *purgePace) end() time.Duration {
	took := time.Since(p.began)
	p.began = time.Time{}
	work := min(took, time.Duration(p.store.RewrittenBytes()-p.before)*rewriteOfAByte)
	return min(purgeRests*work, mostPurgeRest, mostPurgeRound-took)
}

// restWhileSeated cuts a long rest short once the bridge has no seat. It then has no work to protect, and whoever replaces
// it waits for its purge.
func (h *Host) restWhileSeated(ctx context.Context, pause time.Duration) bool {
	for ; pause > leastPurgeRest && rest(ctx, leastPurgeRest); pause -= leastPurgeRest {
		if len(*h.seats.Load()) == 0 {
			return true
		}
	}
	return rest(ctx, pause)
}

func (h *Host) purge(ctx context.Context, s *store.Store, residue *store.Residue) error {
	for shard, through := range residue.Logs {
		if seat := h.seat(shard); seat != nil && !seat.forgetLog(through) {
			return errLogNeeded
		}
	}
	residue.Turn = purgeTurn
	return s.Purge(ctx, residue)
}

func (s *seat) forgetLog(through uint64) bool {
	done := make(chan bool, 1)
	s.do(func() { s.core.ForgetLog(through, func(dropped bool) { done <- dropped }) })
	select {
	case dropped := <-done:
		return dropped
	case <-s.ctx.Done():
		return false
	}
}

func (h *Host) keepScrubbing(ctx context.Context, s *store.Store) {
	for pause := scrubDelay; rest(ctx, pause); pause = scrubRest {
		if err := s.Scrub(ctx); err != nil && ctx.Err() == nil {
			h.config.Logger.Warn("checking the tables failed", "error", err)
		}
	}
}

// keepAuditing goes through the seats in turn, and again after a mending, whose range the last turn passed over.
func (h *Host) keepAuditing(ctx context.Context, mended <-chan struct{}) {
	for pause := auditDelay; ; pause = scrubRest {
		select {
		case <-ctx.Done():
			return
		case <-mended:
		case <-time.After(pause):
		}
		for _, s := range *h.seats.Load() {
			s.audit()
		}
	}
}

// audit leaves damage to the store, which reports it.
func (s *seat) audit() {
	if _, ok := s.enter(); !ok {
		return
	}
	defer s.users.Done()
	if err := s.disk.Audit(s.ctx, false); err != nil && s.ctx.Err() == nil {
		s.logger.Warn("checking the messages failed", "error", err)
	}
}
