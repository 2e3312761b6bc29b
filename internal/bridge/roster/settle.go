package roster

import "time"

// A crowd's call backs and meshes cost several times the handshakes of its arrival, and can wait while
// the bridge pushes. The first of a shard's arrivals go at once, and the rest one after another.
const (
	settleBurst   = 100
	settleEvery   = 30 * time.Millisecond
	longestSettle = 8 * time.Second
	// backlogTime is for a member that dials in again to fetch and send what it missed. Even the first
	// waits, because a crowd may be right behind it. One that has failed over has missed little.
	backlogTime = 4 * time.Second
)

// bookSettling gives a new member the time from which it is called back and, if it is new, introduced. Once all
// turns are taken, the rest of a crowd are spread among them.
func (tp *topology) bookSettling(now time.Duration, peer *member, failedOver bool) {
	const free = settleBurst * settleEvery
	if count := tp.headcounts.of(peer.Shard); count.booked-free > now+longestSettle {
		peer.callAt = now + longestSettle - time.Duration(tp.Rand.Int64N(int64(longestSettle*3/4)))
	} else {
		count.booked = max(count.booked, now) + settleEvery
		peer.callAt = max(count.booked-free, now)
	}
	if peer.Returning && !failedOver {
		peer.callAt += backlogTime
	}
}

// awaitsTurn reports whether callAt is still to come, and is not just the time of another call back.
func (peer *member) awaitsTurn(now time.Duration) bool { return peer.calls == 0 && now < peer.callAt }
