package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// queuedPings keeps each ping of the primary in a queue, and counts them.
type queuedPings struct {
	*webStage
	queue time.Duration
	pings int
}

func (q *queuedPings) Send(id wire.LinkID, message wire.Message) {
	if primary, _ := q.uplink.Links(); id != primary || wire.Wrap(message).GetPing().GetStamp() == 0 {
		q.webStage.Send(id, message)
		return
	}
	q.pings++
	q.after(q.queue, func() { q.webStage.Send(id, message) })
}

func settledPhone(t *testing.T) *queuedPings {
	s := &queuedPings{webStage: newWebStage(0), queue: stageRTT}
	s.uplink.Effects = s
	s.follow(t, "map")
	s.wait(10 * time.Second)
	s.pings = 0
	return s
}

func TestAQueueDoesNotMakeAPhonePingMore(t *testing.T) {
	const routinePings = 4
	s := settledPhone(t)
	s.queue = 600 * time.Millisecond
	if s.wait(routinePings * webPingEvery); s.pings > routinePings {
		t.Errorf("it pinged %d times, where it does %d times in calm", s.pings, routinePings)
	}
}

func TestAPhonesReadWaitsOutItsBridgesSlackBeforeItPings(t *testing.T) {
	s := settledPhone(t)
	s.follow(t, "queueing A")
	s.wait(2 * wire.BeatEvery)
	s.pings = 0
	var wait ReadWait
	pingsAfter := func(span time.Duration) int {
		for end := s.now + span; s.now < end; s.wait(stageRTT) {
			s.uplink.Await(s.now, &wait, []*wire.Query{{Channel: "club"}})
		}
		return s.pings
	}
	if early, later := pingsAfter(slowRead+time.Second), pingsAfter(slowRead); early != 0 || later != 1 {
		t.Errorf("it had pinged %d times within the slack, and %d times soon after", early, later)
	}
}
