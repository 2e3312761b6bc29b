package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// After a prompt answer, late parents count for nothing for a while. That doubles each time, or
// parents that lie would have the bridge asked until an answer happened to be late.
const shortestCalm, longestCalm = time.Second, time.Minute

// sounding asks the bridge whether the node's link is full, since a parent's frame is late only by the parent's own word.
type sounding struct {
	// lateAt is when the answer is late, or 0 if none is awaited.
	lateAt time.Duration
	// timed is set until that time has been acted on.
	timed           bool
	calm, calmUntil time.Duration
}

func (s *sounding) overdue(now time.Duration) bool { return s.lateAt != 0 && now >= s.lateAt }

// deadline is needed because a full link may bring no further frame for seconds.
func (s *sounding) deadline() time.Duration {
	if s.lateAt == 0 || !s.timed {
		return wire.Never
	}
	return s.lateAt
}

func (n *Node) tickSounding(now time.Duration) {
	if s := &n.rest.sounding; now >= s.deadline() {
		// A tick this late shows that the node itself was not listening, so the answer may be there.
		if s.timed = false; now-s.lateAt < lateTime {
			n.reviewQueue(now)
		}
	}
}

func (n *Node) sound(now time.Duration) {
	if s := &n.rest.sounding; s.lateAt == 0 && now >= s.calmUntil && n.bridge != 0 {
		s.lateAt, s.timed = now+n.Uplink.RTT()+lateTime, true
		n.Effects.Send(n.bridge, &wire.Ping{Stamp: wire.SoundingStamp})
	}
}

func (n *Node) hearSounding(now time.Duration) {
	s := &n.rest.sounding
	if s.overdue(now) {
		n.reviewQueue(now)
	} else {
		if now > s.calmUntil+longestCalm {
			s.calm = 0
		}
		s.calm = min(max(2*s.calm, shortestCalm), longestCalm)
		s.calmUntil, n.rest.streak, n.rest.late = now+s.calm, lateStreak{}, false
	}
	s.lateAt = 0
}
