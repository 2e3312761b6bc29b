package group

import (
	"context"

	"github.com/shardline/shardline/internal/home/replica"
)

// followSpare belongs to the loop. A seat writes its spare while the survivor checks, and stops if it can refill without one.
func (s *seat) followSpare() {
	switch due := s.core.SpareIsDue(); {
	case due && s.stopSparing == nil && !s.core.Rebuilding():
		ctx, cancel := context.WithCancel(s.ctx)
		s.stopSparing = cancel
		s.jobs.put(stateJob{spare: func() { s.writeSpare(ctx) }})
	case !due && s.stopSparing != nil:
		s.stopSparing()
		s.stopSparing = nil
	}
	// The store takes a spare back only for a seat that does not run.
	if s.core.NeedsSpareBack() && !s.outdated.Swap(true) {
		signal(s.host.newMap)
	}
}

func (s *seat) writeSpare(ctx context.Context) {
	spare, err := s.disk.WriteSpare(ctx)
	if err == nil {
		s.logger.Info("keeping a spare copy from before the force, until this seat has refilled", "epoch", spare.Epoch, "index", spare.Index)
		s.do(func() { s.core.SetSpare(spare) })
	} else if ctx.Err() == nil {
		s.logger.Warn("cannot keep a spare copy, so this seat may have to refill after the other", "error", err)
	}
}

// dropSpare follows a Rebuild. One that leaves the seat a log has given it all of the epoch.
func (s *seat) dropSpare(w *replica.Write) error {
	if w.Hard.BaseIndex == 0 {
		return nil
	}
	s.do(func() { s.core.SetSpare(replica.Copy{}) })
	return s.disk.DropSpare()
}
