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
	// lateAge is how old a send in doubt may be, under congestion, and still be attempted again.
	lateAge = 2 * time.Second
	maxHint = 10 * time.Second
)

func tooSlow(hint time.Duration) *wire.Problem {
	return (&wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: "the bridges answer more slowly than this peer sends"}).WithRetry(hint)
}

// Refusal returns why a new send is refused, or nil. Under congestion, one that would be shed
// before its turn is refused at once.
func (o *Outbox) Refusal(now time.Duration, frame *wire.Send) *wire.Problem {
	switch bytes, paused := frame.HeldBytes(), o.paused(now, frame.Channel); {
	case paused != nil:
		return (&wire.Problem{Code: paused.Code, Detail: paused.Detail}).WithRetry(max(paused.Retry(), o.book(now, bytes)))
	case now < o.congestedUntil && o.bytes-o.flying > max(o.perSecond(now), o.limit):
		return tooSlow(o.book(now, bytes))
	case o.sends >= maxSends || o.bytes+bytes > maxBytes:
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "too many sends are unsettled").WithRetry(retryHint)
	}
	return nil
}

type pause struct {
	*wire.Problem
	until time.Duration
}

// notePause spares a strained home the work of refusing, which can leave it no time to save.
func (o *Outbox) notePause(now time.Duration, l *lane, refusal *wire.Problem) {
	if refusal.PauseMs == 0 {
		return
	}
	if o.pauses == nil {
		o.pauses = map[uint32]pause{}
	}
	o.pauses[l.Shard] = pause{refusal, now + min(time.Duration(refusal.PauseMs)*time.Millisecond, maxHint)}
}

// paused returns the refusal with which a channel's home has asked for a pause, while that lasts.
func (o *Outbox) paused(now time.Duration, channel string) *wire.Problem {
	if len(o.pauses) == 0 {
		return nil
	}
	if p := o.pauses[o.homeOf(channel).Shard]; now < p.until {
		return p.Problem
	}
	return nil
}

// congested reports whether all answers are slow, or a lane's own home has lately been strained.
// Quick answers from the other homes would hide that.
func (o *Outbox) congested(now time.Duration, l *lane) bool {
	p, paused := o.pauses[l.Shard]
	return now < o.congestedUntil || paused && now < p.until+slowTime
}

// onlyAsks reports whether a send is too late for an attempt, and so should learn what became of
// its earlier ones.
func (o *Outbox) onlyAsks(now time.Duration, send *Send) bool {
	return o.congested(now, send.lane) && now-send.addedAt > lateAge+ackRoundTrips*o.uplink.RTT() &&
		!send.unvouched && len(send.open) > 0 && o.homeCanVouch(send.lane, send.open[0])
}

// homeCanVouch reports whether the leader that last answered can speak for an attempt. Another
// epoch may have saved it, and an earlier leader's log may live on in a backup.
func (o *Outbox) homeCanVouch(l *lane, a attempt) bool {
	return a.epoch == l.Epoch && a.term >= o.terms[l.Home]
}

// book returns a hint that queues behind the earlier ones, so that a backlog comes back little
// faster than it can be saved. Refusing it over and over would take the processor from saving.
func (o *Outbox) book(now time.Duration, bytes int) time.Duration {
	turn := time.Duration(bytes) * time.Second / time.Duration(2*o.perSecond(now))
	if o.bookedUntil = max(o.bookedUntil, now+shedAge) + turn; o.bookedUntil > now+maxHint {
		// Were all the rest given the longest hint, they would come back as one wave.
		o.bookedUntil = now + maxHint/2
	}
	return o.bookedUntil - now
}

// shed refuses the first send that is too old to be on time and has no attempt open.
func (o *Outbox) shed(now time.Duration, l *lane) {
	if !o.congested(now, l) {
		return
	}
	oldest := now - shedAge - ackRoundTrips*o.uplink.RTT()
	for _, send := range l.queue {
		if send.addedAt > oldest {
			return
		}
		if len(send.open) == 0 {
			o.refuseFrom(send, tooSlow(o.book(now, send.bytes())))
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
		if a.answered || a.epoch != send.lane.Epoch || a.link != o.seen.primary && a.link != o.seen.standby {
			continue
		}
		if until = min(a.at+lostTime, o.congestedUntil); send.refusal != nil {
			until = max(until, a.at+refusalTime)
		}
	}
	return until
}
