package peer

import (
	"context"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxTailsAhead is how many answers all of a peer's tails may have asked for ahead of their readers.
const maxTailsAhead = 5

// tailAhead has one shard's requests that each follow the one before, so that a catch-up does not wait a round trip for every answer.
// It reports no failure: the tail then asks in the ordinary way.
type tailAhead struct {
	peer  *Peer
	calls []*tailCall
	// lastID brings the ID of the newest request once that has been sent, or else 0.
	lastID chan uint64
}

type tailCall struct {
	cancel context.CancelFunc
	// answer brings nil after a failure.
	answer chan *wire.Tailed
}

// extend asks for more behind an answer that has just been taken.
func (a *tailAhead) extend(ctx context.Context, shard uint32, taken *wire.Tailed, standby bool) {
	if len(a.calls) == 0 {
		a.lastID = make(chan uint64, 1)
		a.lastID <- taken.Id
	}
	for a.peer.catchUpRoom.ahead.TryAcquire(1) {
		ctx, cancel := context.WithCancel(ctx)
		call, earlierID, ownID := &tailCall{cancel, make(chan *wire.Tailed, 1)}, a.lastID, make(chan uint64, 1)
		a.calls, a.lastID = append(a.calls, call), ownID
		go func() {
			defer close(call.answer)
			defer close(ownID)
			request := &wire.Tail{Shard: shard, Follows: <-earlierID, Bytes: wire.MaxTailBytes}
			if request.Follows == 0 {
				return
			}
			answer, err := a.peer.askTail(ctx, request, new(uplink.ReadWait), standby, func() { ownID <- request.Id })
			if err == nil && answer.Follows == request.Follows {
				call.answer <- answer
			}
		}()
	}
}

// next returns the oldest request's answer, or nil.
func (a *tailAhead) next() *wire.Tailed {
	if len(a.calls) == 0 {
		return nil
	}
	answer := <-a.calls[0].answer
	if a.end(1); answer == nil {
		a.drop()
	}
	return answer
}

func (a *tailAhead) drop() { a.end(len(a.calls)) }

func (a *tailAhead) end(oldest int) {
	for _, call := range a.calls[:oldest] {
		call.cancel()
	}
	a.peer.catchUpRoom.ahead.Release(int64(oldest))
	a.calls = a.calls[oldest:]
}
