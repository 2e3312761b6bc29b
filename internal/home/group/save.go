package group

import (
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxWaitingBytes bounds the sends that admission has not looked at yet. More than a few bursts
// of them may wait only for maxWaitingTime, or they would expire unseen.
const (
	maxWaitingBytes = 32 << 20
	fewWaitingBytes = 4 << 20
	maxWaitingTime  = 250 * time.Millisecond
)

// makeRoom counts a request as waiting, unless too much waits already.
func (s *seat) makeRoom(request admit.Request) bool {
	limit, bytes := int64(maxWaitingBytes), int64(request.Bytes())
	if !request.Send.InDoubt && request.Arrived-time.Duration(s.waitingSince.Load()) > maxWaitingTime {
		limit = fewWaitingBytes
	}
	if s.waitingBytes.Add(bytes) > limit {
		s.waitingBytes.Add(-bytes)
		return false
	}
	return true
}

// Save makes one attempt to save a send, whose signature, grant, names and sizes have been checked.
// It never blocks, and calls done exactly once, perhaps before it returns. Calls from one goroutine
// are proposed in order.
func (h *Host) Save(shard uint32, send *wire.Send, done func(*wire.Ack)) {
	request, s := admit.Request{Send: send, Arrived: time.Since(h.started), Done: done}, h.seat(shard)
	ack := &wire.Ack{}
	switch {
	case s == nil:
		ack.Problem = notSeated(shard)
	case !s.makeRoom(request):
		ack.Problem = wire.Problemf(wire.Code_CODE_OVERLOADED, "the shard's queue is full").WithRetry(time.Second/2 + rand.N(time.Second)).WithPause()
	case s.requests.put(request):
		return
	default:
		ack.Problem = notSeated(shard)
	}
	h.metrics.answered(ack, 0)
	done(ack)
}
