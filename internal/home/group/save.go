package group

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Save makes one attempt to save a send, whose sender, grant, names and sizes have been checked. It calls
// done with exactly one answer, perhaps before it returns, and may first say that the attempt is held, as
// admit.Desk does. Calls from one goroutine are proposed in order.
//
// It waits only while the seat's loop is so far behind that it has not even queued the last calls' sends.
func (h *Host) Save(shard uint32, send *wire.Send, done func(*wire.Ack)) {
	if s := h.seat(shard); s != nil && s.request(admit.Request{Send: inItsLog(send), Done: done}) {
		return
	}
	ack := &wire.Ack{Problem: notSeated(shard)}
	h.metrics.answered(ack, 0)
	done(ack)
}

func (s *seat) request(request admit.Request) bool {
	if s.unseen.Acquire(s.ctx, int64(request.Bytes())) != nil {
		return false
	}
	request.Arrived = time.Since(s.host.started)
	if request.Send.GetPatient() {
		return s.requests.putUnhurried(request, replica.TickInterval)
	}
	return s.requests.put(request)
}

// unseenBytes bounds the sends that wait for a seat's loop.
const unseenBytes = 32 << 20

// serve makes at most one entry, so that a flood of sends does not hold up Raft's traffic.
func (s *seat) serve(now time.Duration) error {
	if ask := s.host.config.Pressure; ask != nil {
		s.desk.SetPressure(now, ask())
	}
	if paths := s.host.config.Paths; paths != nil {
		s.desk.SetSkew(paths.Skew(s.shard))
	}
	s.shareBacklog()
	if s.offer(now, s.gather(now)); s.doubt.Load() != "" {
		s.desk.TurnAway(unavailable("this bridge's seat in shard %d is waiting for %s", s.shard, s.doubt.Load()))
	}
	more, err := s.desk.Serve(now)
	if errors.Is(err, store.ErrRotten) {
		// Only the one send has failed, and it has been told.
		more, err = true, nil
	}
	if s.desk.ReadOn(now) || more {
		signal(s.requests.ready)
	}
	return err
}

func (s *seat) recall() { s.desk.Recall(time.Since(s.host.started), s.disk.PageFrom) }

// gather returns the requests that are not to wait for others.
func (s *seat) gather(now time.Duration) []admit.Request {
	before := s.posts.Deadline()
	requests := s.posts.Pass(now, s.requests.take())
	if due := s.posts.Deadline(); due != before && due != wire.Never {
		s.postsDue.Reset(due - now)
	}
	return requests
}

func (s *seat) mayWait(channel string) bool {
	ask := s.host.config.MayWait
	return ask != nil && s.core.Leads() && ask(s.shard, channel)
}

func (s *seat) offer(now time.Duration, requests []admit.Request) {
	bytes := 0
	for _, request := range requests {
		bytes += request.Bytes()
		s.desk.Offer(now, request)
	}
	s.unseen.Release(int64(bytes))
}

func (s *seat) audience(channel string) (peers int, known bool) {
	if ask := s.host.config.Audience; ask != nil {
		return ask(s.shard, channel)
	}
	return 0, false
}
