package group

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// sweeper takes passes over the channels, a step at a time between applies.
type sweeper struct {
	// due is ready during a pass, and nil otherwise.
	due    chan struct{}
	next   string
	cutoff chain.Stamp

	reclaiming sync.Mutex
}

func (w *sweeper) consider(cutoff chain.Stamp, retention time.Duration) {
	if w.due == nil && cutoff.Time().Sub(w.cutoff.Time()) >= replica.SweepInterval(retention) {
		w.due, w.cutoff = make(chan struct{}), cutoff
		close(w.due)
	}
}

func (w *sweeper) step(s *seat) (err error) {
	if w.next, err = s.disk.Sweep(w.next); w.next == "" {
		w.due = nil
		w.reclaim(s)
	}
	return err
}

// reclaim runs beside the applies, since it can take minutes.
func (w *sweeper) reclaim(s *seat) {
	if s.host.folder.Space() != savepb.Space_SPACE_LOW || !w.reclaiming.TryLock() {
		return
	}
	s.users.Go(func() {
		defer w.reclaiming.Unlock()
		if err := s.disk.Reclaim(s.ctx); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("freeing the room of expired messages failed", "error", err)
		}
	})
}
