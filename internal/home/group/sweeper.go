package group

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// staleKeysTurn is how long a backlog's send keys are deleted after each sweep. The next sweep must not wait for a year's.
const staleKeysTurn = 10 * time.Second

// sweep deletes expired messages whenever the cutoff has moved, beside the applies.
func (s *seat) sweep() {
	// An import can bring messages from before the cutoff.
	type state struct {
		cutoff   expiry.Cutoff
		imported uint64
	}
	for swept := (state{}); rest(s.ctx, replica.SweepInterval(time.Duration(s.retention.Load()))); {
		now := state{s.disk.Cutoff(), s.disk.Import().GetStamp()}
		if now == swept || now.cutoff.IsZero() {
			continue
		}
		if done, err := s.disk.Expire(s.ctx, staleKeysTurn); done {
			swept = now
		} else if err != nil && !errors.Is(err, store.ErrRotten) {
			s.host.fail(err)
			return
		}
	}
}
