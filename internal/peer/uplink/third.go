package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// The shard's third seat is dialled beside the other two, and takes the standby's place only once it
// has answered. So a peer whose bridges are merely slow gives up no link that it would have to dial again.
const (
	// electionTime is how long a home may be stale on both bridges before they, and not it, are suspected.
	electionTime = 1200 * time.Millisecond
	// thirdRest follows a try of the third seat, in case it is no better.
	thirdRest = 8 * time.Second
	// handoverTime is how long a bridge's request to move holds.
	handoverTime = 5 * time.Second
	// promptTime is the longest queue that a bridge in good health has, even in a failover.
	promptTime = 500 * time.Millisecond
)

// handover is the primary's request that the peer move to a lighter seat.
type handover struct {
	to string
	at time.Duration
}

func (h handover) holds(now time.Duration) bool { return h.to != "" && now-h.at < handoverTime }

// slowness is how much longer the primary is given because the standby is slow too. Where all are
// slow, a move only adds to their work.
func (u *Uplink) slowness() time.Duration { return 2 * max(u.standby.queued-promptTime, 0) }

// recheckAt returns when both bridges are asked whether a joined channel's home has stayed stale past an election.
func (u *Uplink) recheckAt() time.Duration {
	due := u.primary.staleSince + electionTime
	if !u.primary.staleForChannels || !u.standby.welcomed || u.standby.awaited || u.standby.pinged >= due {
		return wire.Never
	}
	return due
}

// thirdAt returns when the third seat is to be dialled.
func (u *Uplink) thirdAt() time.Duration {
	primary, standby := &u.primary, &u.standby
	switch {
	case !primary.welcomed || !standby.welcomed:
		return wire.Never
	case primary.staleForChannels && standby.staleForChannels && !standby.awaited && !primary.awaited &&
		standby.pinged >= primary.staleSince+electionTime && u.slowness() == 0:
		return max(u.third.dialAt, u.thirdRestUntil)
	}
	needed := u.doubtAt()
	if primary.staleForChannels {
		needed = min(needed, max(primary.staleSince+electionTime, u.thirdRestUntil))
	}
	return max(u.third.dialAt, needed, u.overdueAt(standby))
}

// takeThird makes the third seat the standby.
func (u *Uplink) takeThird(now time.Duration) {
	u.hangUp(&u.standby)
	u.standby, u.third = u.third, conn{}
	if u.standby.urgent {
		u.thirdRestUntil = now + thirdRest + u.jitter(thirdRest)
	}
}

func (u *Uplink) askedToMove(now time.Duration, to string) {
	if !u.standby.welcomed || u.third.link != 0 || to == u.primary.bridge.Name || !u.netmap.HasSeat(to, u.Membership.Shard) {
		return
	}
	if u.handover = (handover{to, now}); to == u.standby.bridge.Name {
		u.ping(now, &u.standby)
	} else {
		u.dialSeat(now, &u.third)
	}
}

// handOver moves once the lighter seat has answered. A peer with a send on its way stays, and another is asked.
func (u *Uplink) handOver(now time.Duration) {
	standby := &u.standby
	if !u.handover.holds(now) || standby.bridge.Name != u.handover.to || standby.answeredAt < u.handover.at {
		return
	}
	if u.handover = (handover{}); standby.stale == 0 && u.slowness() == 0 && !u.Effects.Sending() {
		u.primary.end = handedOver
		u.drop(now, &u.primary, 0)
	}
}
