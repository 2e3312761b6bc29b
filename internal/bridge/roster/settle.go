package roster

import (
	"math/rand/v2"
	"time"
)

// settling paces a crowd's call backs and meshes. They cost several times the handshakes of its
// arrival, and can wait while the bridge pushes. The first burst of a shard's arrivals go at once,
// and the rest one after another.
type settling struct {
	every, longest time.Duration
	burst          int
}

var (
	newcomers = settling{every: 30 * time.Millisecond, longest: 8 * time.Second, burst: 100}
	returners = settling{every: 100 * time.Millisecond, longest: 20 * time.Second, burst: 16}
)

// backlogTime is for members that dial in again to fetch and send what they missed. Even the first
// wait, because a crowd may be right behind them.
const backlogTime = 4 * time.Second

// book returns an arrival's turn, and moves on the time up to which turns are booked. Once all
// are taken, the rest of a crowd are spread among them.
func (s settling) book(now time.Duration, booked *time.Duration, random *rand.Rand) time.Duration {
	free := time.Duration(s.burst) * s.every
	if *booked-free > now+s.longest {
		return now + s.longest - time.Duration(random.Int64N(int64(s.longest*3/4)))
	}
	*booked = max(*booked, now) + s.every
	return *booked - free
}

// turns are how far ahead each kind of a shard's arrivals have booked.
type turns struct{ newcomers, returners, movers time.Duration }

// bookSettling gives a new member the time from which it is called back and introduced. One that
// has failed over has missed little, and so has no backlog to wait for.
func (r *Roster) bookSettling(now time.Duration, peer *member, failedOver bool) {
	switch booked := &r.count(peer.Shard).booked; {
	case !peer.Returning:
		peer.callAt = newcomers.book(now, &booked.newcomers, r.Rand)
	case failedOver:
		peer.callAt = returners.book(now, &booked.movers, r.Rand)
	default:
		peer.callAt = max(returners.book(now, &booked.returners, r.Rand), now) + backlogTime
	}
}

// awaitsTurn reports whether callAt is still to come, and is not just the time of another call back.
func (peer *member) awaitsTurn(now time.Duration) bool { return peer.calls == 0 && now < peer.callAt }
