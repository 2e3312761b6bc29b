package history

import (
	"context"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Share lets the reads of one link send a frame at a time for each priority. They all wake when the
// link has drained, and a frame from each would overflow its queue.
type Share map[crowd.Priority]chan struct{}

// NewShare returns the share of a link that has no reads yet.
func NewShare() Share {
	return Share{crowd.Live: make(chan struct{}, 1), crowd.Small: make(chan struct{}, 1), crowd.Large: make(chan struct{}, 1)}
}

// inTurn calls send once the read has its priority's turn, and the link has drained.
func (a *answer) inTurn(ctx context.Context, priority crowd.Priority, send func() *wire.Problem) *wire.Problem {
	ready := a.idle(&a.place)
	defer ready()
	select {
	case a.Share[priority] <- struct{}{}:
		defer func() { <-a.Share[priority] }()
	case <-ctx.Done():
		return errCancelled
	}
	draining, cancel := context.WithTimeout(ctx, creditTime)
	defer cancel()
	if err := a.To.Drained(draining); err != nil {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link has not taken the last page: %v", err)
	}
	ready()
	return send()
}
