package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// yieldTime is how long a peer whose urgent standby was shed displaces no other. In a long stall,
// peers would otherwise go on shedding each other.
const yieldTime = 10 * time.Second

// crowding is how a peer gets a standby from bridges that are at their limit of links. They turn a
// spare one away with a long hint, but make room for one that is urgent.
type crowding struct {
	// turnedAway is set while the wait for the next standby binds only a spare one.
	turnedAway bool
	yieldUntil time.Duration
}

// noteCrowding takes a bridge's word that it has no room for the standby.
func (u *Uplink) noteCrowding(now time.Duration) {
	u.crowding.turnedAway = u.standby.welcomed || !u.standby.urgent
	if u.standby.welcomed && u.standby.urgent {
		u.crowding.yieldUntil = now + yieldTime
	}
}

// alone reports whether the peer has to do without a standby.
func (u *Uplink) alone() bool { return u.crowding.turnedAway && !u.standby.welcomed }

// urgentAt returns from when a standby counts as urgent.
func (u *Uplink) urgentAt() time.Duration {
	if !u.primary.welcomed {
		return 0
	}
	// A dial takes three round trips where a ping takes one, so it begins before the doubt does.
	silent, suspect := u.doubtAt()-u.rtt, wire.Never
	if u.primary.slack > 0 {
		silent = u.doubtAt()
	}
	if u.primary.stale > 0 {
		suspect = 0
	} else if u.primary.awaited && u.alone() {
		suspect = u.overdueAt(&u.primary) - u.rtt - pingTime*2/3
	}
	return min(silent, max(suspect, u.crowding.yieldUntil))
}

func (u *Uplink) standbyDueAt() time.Duration {
	needed, spare := u.urgentAt(), max(u.standby.dialAt, u.search.spareAt, u.congestedUntil())
	switch {
	case !u.primary.welcomed && u.crowding.turnedAway:
		return 0
	case !u.primary.welcomed:
		return u.standby.dialAt
	case spare < needed:
		return spare
	case u.crowding.turnedAway:
		return max(needed, u.searchAt())
	}
	return max(u.standby.dialAt, needed, u.searchAt())
}

// Stalled is for a send that cannot be hedged. It hurries the standby, or has the primary checked if the
// bridges have no room or no time for one.
func (u *Uplink) Stalled(now time.Duration) {
	if u.crowding.turnedAway || u.search.spareAt == wire.Never {
		u.Suspect(now)
	} else if u.standby.failures == 0 {
		u.hastenStandby(now)
	}
}
