package group

import (
	"errors"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
)

const (
	recovering        = "the recovery of its copy from damaged data"
	waitingForSectors = "unreadable sectors of its damaged data, which count as lost after 2 minutes"
)

// followRecovery belongs to the loop. A survivor turns to its damaged data only when no seat has anything better, and only by
// the operator's word, since some of it may be lost.
func (s *seat) followRecovery() {
	c := s.check.Load()
	if c == nil || c.recovers || !s.layout.Empty || s.core.Status().Waiting != replica.WaitingForRecovery {
		return
	}
	c.recovers = true
	s.jobs.put(stateJob{spare: c.recoverCopy})
}

// waitingFor belongs to the loop. It does not call for an operator while a recovery may yet succeed.
func (s *seat) waitingFor(reason string) string {
	c := s.check.Load()
	if reason != replica.WaitingForRecovery || c == nil || !c.recovers {
		return reason
	}
	if err := c.recoveryError.Load(); err == nil || *err == nil {
		return recovering
	} else if errors.Is(*err, errUnanswered) {
		return waitingForCopies
	} else if errors.Is(*err, store.ErrMayComeBack) {
		return waitingForSectors
	}
	return reason
}

func (c *check) recoverCopy() {
	for pause := mendRest; ; pause = min(2*pause, mostPurgeRest) {
		c.logger.Warn("recovering the shard from damaged data")
		losses, err := c.disk.Recover(c.ctx, c.host.netmap.Load(), c.lenders()...)
		c.recoveryError.Store(&err)
		switch {
		case err == nil:
			c.logger.Warn("recovered the shard from damaged data", "lost_log_entries", losses.Entries)
			c.logLost(losses.Holes)
			c.do(func() { c.takeSpareBack("it has been recovered from damaged data") })
			return
		case errors.Is(err, store.ErrNoRemains) || c.ctx.Err() != nil:
			c.logger.Warn("the shard was not recovered", "error", err)
			return
		case errors.Is(err, store.ErrMayComeBack):
			// The shard is down, and the disk may be back at any moment.
			pause = mendRest
		}
		c.logger.Error("the shard cannot be recovered from damaged data yet", "error", err)
		rest(c.ctx, pause)
	}
}

func (c *check) logLost(holes []store.Hole) {
	for _, hole := range holes {
		first, last := hole.Seqs()
		c.logger.Error("giving up damaged messages that no seat has", "channel", hole.Channel(), "first_seq", first, "last_seq", last)
	}
}
