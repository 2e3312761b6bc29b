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
	mended := make(chan struct{}, 1)
	running.Go(func() { h.keepPurging(ctx, s) })
	running.Go(func() { h.keepErasing(ctx, s) })
	running.Go(func() { h.keepSpreadingDeletions(ctx, s) })
	running.Go(func() { h.keepPurgingStrays(ctx, s) })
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
	for pause := purgeNotice; rest(ctx, pause); {
		if err := s.RetryRemovals(); err != nil {
			h.config.Logger.Warn("deleted text may stay on the disk for now", "error", err)
			rest(ctx, leastPurgeRest)
		}
		residue, err := s.Residue()
		if pause = purgeNotice; err == nil && (len(residue.Logs) == 0 || !rest(ctx, purgeNotice)) {
			continue
		}
		began := time.Now()
		if err == nil {
			err = h.purge(ctx, s, residue)
		}
		if h.folder.Space() == savepb.Space_SPACE_AMPLE {
			pause = min(max(purgeRests*time.Since(began), leastPurgeRest), mostPurgeRest)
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

func (h *Host) purge(ctx context.Context, s *store.Store, residue *store.Residue) error {
	for shard, through := range residue.Logs {
		if seat := h.seat(shard); seat != nil && !seat.forgetLog(through) {
			return errLogNeeded
		}
	}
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
