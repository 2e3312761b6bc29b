package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/wire"
)

const (
	// shedAge is how old a send may be, under congestion, and still have time for an attempt and its delivery.
	shedAge = time.Second
	// lostTime is when an attempt on a live link is taken for lost under congestion. Repeating it
	// as soon as it expired would feed the queue that it expired in.
	lostTime = 2 * lifetime
	// refusalTime is long enough for a refusal to come over the other link too, and short enough
	// for a new attempt to be on time.
	refusalTime = 1500 * time.Millisecond
)

func tooSlow() *wire.Problem {
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridges answer more slowly than this peer sends").WithRetry(maxAckTime)
}

// shed refuses the first send that is too old to be on time and has no attempt open.
func (o *Outbox) shed(now time.Duration, l *lane) {
	if now >= o.congestedUntil {
		return
	}
	oldest := now - shedAge - ackRoundTrips*o.uplink.RTT()
	for _, send := range l.queue {
		if send.addedAt > oldest {
			return
		}
		if len(send.open) == 0 {
			o.refuseFrom(send, tooSlow())
			return
		}
	}
}

// refuseFrom ends a send that has no attempt open. Those behind it can only be saved behind it, so
// none of them ever will be.
func (o *Outbox) refuseFrom(first *Send, problem *wire.Problem) {
	o.settleFrom(first, func(*Send) *wire.Ack { return &wire.Ack{Problem: problem} })
}

// holdUntil returns the time before which a send is not attempted again. Under overload its open
// attempts are queued, not lost, and while new ones keep following it can never be refused.
func (o *Outbox) holdUntil(send *Send) (until time.Duration) {
	for _, a := range send.open {
		if a.answered || a.epoch != send.lane.epoch || a.link != o.seen.primary && a.link != o.seen.standby {
			continue
		}
		if until = min(a.at+lostTime, o.congestedUntil); send.refusal != nil {
			until = max(until, a.at+refusalTime)
		}
	}
	return until
}
