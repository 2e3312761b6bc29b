package group

import (
	"context"
	"runtime"

	"github.com/shardline/shardline/internal/proto/wire"
)

// catchingUp leaves most processors to delivery, however many tails are behind.
var catchingUp = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

// Tail returns the next messages of all a shard's channels, on a quorum's word that this seat is current.
func (h *Host) Tail(ctx context.Context, request *wire.Tail) (*wire.Tailed, *wire.Problem) {
	return h.TailOncePlaced(ctx, request, func() *wire.Problem { return nil })
}

// TailOncePlaced is Tail for a request whose place is not known yet. It gets the quorum's word first, and then has place fill that in.
func (h *Host) TailOncePlaced(ctx context.Context, request *wire.Tail, place func() *wire.Problem) (answer *wire.Tailed, problem *wire.Problem) {
	s := h.seat(request.Shard)
	if s == nil {
		return nil, notSeated(request.Shard)
	}
	now, problem := s.await(ctx, 0, confirmTime)
	if problem == nil {
		problem = place()
	}
	if problem == nil && request.After.GetStamp() > s.committed.Load() {
		// Another seat may have given that place since. Only a later word shows whether the shard has lost it.
		now, problem = s.await(ctx, 0, confirmTime)
	}
	if problem != nil {
		return nil, problem
	}
	if epoch := request.After.GetEpoch(); epoch > now.Epoch {
		return nil, unavailable("the cursor is of epoch %d, and this bridge's map has epoch %d", epoch, now.Epoch)
	}
	if request.Bytes >= wire.MaxTailBytes {
		select {
		case catchingUp <- struct{}{}:
			defer func() { go s.prepareTail(answer) }()
		case <-ctx.Done():
			return nil, unavailable("this bridge is busy with other tails")
		}
	}
	problem = s.read(now.Epoch, func() (err error) {
		answer, err = s.disk.Tail(now.Epoch, request)
		return err
	})
	return answer, problem
}

// prepareTail reads on while an answer travels, and then gives up that request's place in catchingUp.
func (s *seat) prepareTail(answer *wire.Tailed) {
	defer func() { <-catchingUp }()
	if answer.GetLeft() == 0 {
		return
	}
	if _, running := s.enter(); running {
		defer s.users.Done()
		s.disk.PrepareTail(answer.Next)
	}
}
