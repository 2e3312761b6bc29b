package group

import (
	"context"
	"runtime"

	"github.com/shardline/shardline/internal/proto/wire"
)

// catchingUp leaves most processors to delivery, however many tails are behind.
var catchingUp = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

// Tail returns the next messages of all a shard's channels, on a quorum's word that this seat is current.
func (h *Host) Tail(ctx context.Context, request *wire.Tail) (answer *wire.Tailed, problem *wire.Problem) {
	s := h.seat(request.Shard)
	if s == nil {
		return nil, notSeated(request.Shard)
	}
	now, problem := s.await(ctx, 0, confirmTime)
	if problem != nil {
		return nil, problem
	}
	if epoch := request.After.GetEpoch(); epoch > now.Epoch {
		return nil, unavailable("the cursor is of epoch %d, and this bridge's map has epoch %d", epoch, now.Epoch)
	}
	if request.Bytes >= wire.MaxTailBytes {
		select {
		case catchingUp <- struct{}{}:
			defer func() { <-catchingUp }()
		case <-ctx.Done():
			return nil, unavailable("this bridge is busy with other tails")
		}
	}
	problem = s.readForClient(now.Epoch, func() (err error) {
		if request.Listing != nil {
			answer, err = s.disk.ListEntries(ctx, request)
		} else {
			answer, err = s.disk.Tail(ctx, now.Epoch, request)
		}
		return err
	})
	return answer, problem
}
