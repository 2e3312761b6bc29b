package roster

import "time"

// settling paces a crowd's call backs and meshes. They cost several times the handshakes of its
// arrival, and can wait while the bridge pushes. The first burst of a shard's arrivals go at once,
// and the rest one after another.
type settling struct {
	every, longest time.Duration
	burst          int
}

var (
	newcomers = settling{every: 30 * time.Millisecond, longest: 8 * time.Second, burst: 100}
	// Members that return together have a backlog to fetch and to send, which comes first.
	returners = settling{every: 200 * time.Millisecond, longest: 40 * time.Second, burst: 16}
)

// book returns an arrival's turn, and moves on the time up to which turns are booked.
func (s settling) book(now time.Duration, booked *time.Duration) time.Duration {
	free := time.Duration(s.burst) * s.every
	*booked = min(max(*booked, now)+s.every, now+s.longest+free)
	return *booked - free
}

// bookSettling gives a new member the time from which it is called back and introduced.
func (r *Roster) bookSettling(now time.Duration, peer *member) {
	if count := r.count(peer.Shard); peer.Returning {
		peer.callAt = returners.book(now, &count.returnersUntil)
	} else {
		peer.callAt = newcomers.book(now, &count.newcomersUntil)
	}
}
