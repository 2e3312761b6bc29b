package group

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
)

// sweep deletes expired messages whenever the cutoff has moved, beside the applies.
func (s *seat) sweep() {
	for swept := uint64(0); rest(s.ctx, replica.SweepInterval(time.Duration(s.retention.Load()))); {
		cutoff := s.disk.Cutoff()
		if cutoff == swept {
			continue
		}
		next, err := s.disk.Sweep("")
		for next != "" && s.ctx.Err() == nil {
			next, err = s.disk.Sweep(next)
		}
		if err == nil {
			swept = cutoff
		} else if !errors.Is(err, store.ErrRotten) {
			s.host.fail(err)
			return
		}
	}
}
