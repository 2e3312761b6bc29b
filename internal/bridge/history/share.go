package history

import (
	"context"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Share lets the reads of one link send a frame at a time for each priority. They all wake when the
// link has drained, and a frame from each would overflow its queue.
type Share struct {
	turns  [crowd.Large + 1]chan struct{}
	slicer *slicer
}

// NewShare returns the share of a link that has no reads yet.
func NewShare() Share {
	turns := [...]chan struct{}{crowd.Live: make(chan struct{}, 1), crowd.Small: make(chan struct{}, 1), crowd.Large: make(chan struct{}, 1)}
	return Share{turns, newSlicer()}
}

// inTurn calls send once the read has its priority's turn, and the link has drained.
func (a *answer) inTurn(ctx context.Context, priority crowd.Priority, send func() *wire.Problem) *wire.Problem {
	ready := a.idle(&a.place)
	defer ready()
	select {
	case a.Share.turns[priority] <- struct{}{}:
		defer func() { <-a.Share.turns[priority] }()
	case <-ctx.Done():
		return errCancelled
	}
	draining, cancel := context.WithTimeout(ctx, creditTime)
	defer cancel()
	err := a.To.Drained(draining)
	if err == nil && a.TakesSlices && a.bytes > 0 {
		err = a.Share.slicer.await(draining)
	}
	if err != nil {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link has not taken the last page: %v", err)
	}
	ready()
	return send()
}
