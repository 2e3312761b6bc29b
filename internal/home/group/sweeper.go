package group

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
)

// sweep deletes expired messages whenever the cutoff has moved, beside the applies.
func (s *seat) sweep() {
	for swept := uint64(0); rest(s.ctx, replica.SweepInterval(time.Duration(s.retention.Load()))); {
		var err error
		if cutoff := s.disk.Cutoff(); cutoff != swept {
			if err = s.disk.Expire(s.ctx); err == nil {
				swept = cutoff
			}
		}
		if err == nil {
			err = forgetKeys(s.ctx, s.disk, swept)
		}
		if err != nil && s.ctx.Err() == nil && !errors.Is(err, store.ErrRotten) {
			s.host.fail(err)
			return
		}
	}
}

// keysTurn is how long stale send keys are deleted after each sweep. A year's need many turns, and the next sweep must not wait for them all.
const keysTurn = 10 * time.Second

func forgetKeys(ctx context.Context, disk *store.Shard, swept uint64) (err error) {
	for more, began := true, time.Now(); more && err == nil && ctx.Err() == nil && time.Since(began) < keysTurn; {
		more, err = disk.ForgetKeys(chain.Stamp(swept))
	}
	return err
}
