package group

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
)

// staleKeysTurn is how long a backlog's send keys are deleted after each sweep. The next sweep must not wait for a year's.
const staleKeysTurn = 10 * time.Second

// sweep deletes expired messages whenever the cutoff has moved, beside the applies.
func (s *seat) sweep() {
	for swept := uint64(0); rest(s.ctx, replica.SweepInterval(time.Duration(s.retention.Load()))); {
		cutoff := s.disk.Cutoff()
		if cutoff == swept {
			continue
		}
		if done, err := s.disk.Expire(s.ctx, staleKeysTurn); done {
			swept = cutoff
		} else if err != nil && !errors.Is(err, store.ErrRotten) {
			s.host.fail(err)
			return
		}
	}
}
