package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// shedAge is how old a send may be, under congestion, and still have time for an attempt and its delivery.
	shedAge = time.Second
	// holdTime is long enough for an answer to come through the queues, and short enough for a new
	// attempt to be on time.
	holdTime = 1500 * time.Millisecond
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
	case now < o.congestedUntil && o.bytes-o.flying > max(drainRate(&o.saved, now), o.limit), o.overstakes(now, o.homeOf(frame.Channel)):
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

// congested reports whether all answers are slow, or one home has lately been strained.
// Quick answers from the other homes would hide that.
func (o *Outbox) congested(now time.Duration, home Home) bool {
	return now < o.congestedUntil || o.strained(now, home)
}

func (o *Outbox) strained(now time.Duration, home Home) bool {
	p, paused := o.pauses[home.Shard]
	return paused && now < p.until+slowTime
}

// onlyAsks reports whether a send should learn what became of its earlier attempts. Under
// congestion a new one is worth making only if they are lost, and it would be on time.
func (o *Outbox) onlyAsks(now time.Duration, send *Send) bool {
	l := send.lane
	if !o.congested(now, l.Home) || len(send.open) == 0 || send.unvouched || o.newsOf(l).vacant || !o.homeCanVouch(l, send.open[0]) {
		return false
	}
	return now-send.addedAt > lateAge+ackRoundTrips*o.uplink.RTT() || !o.lost(l, send.open[len(send.open)-1])
}

// book returns a hint that queues behind the earlier ones, so that a backlog comes back little
// faster than it can be saved. Refusing it over and over would take the processor from saving.
func (o *Outbox) book(now time.Duration, bytes int) time.Duration {
	turn := time.Duration(bytes) * time.Second / time.Duration(2*drainRate(&o.saved, now))
	if o.bookedUntil = max(o.bookedUntil, now+shedAge) + turn; o.bookedUntil > now+maxHint {
		// Were all the rest given the longest hint, they would come back as one wave.
		o.bookedUntil = now + maxHint/2
	}
	return o.bookedUntil - now
}

// shed refuses the first send that is too old to be on time and has no attempt open.
func (o *Outbox) shed(now time.Duration, l *lane) {
	if !o.congested(now, l.Home) {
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
		if o.lost(send.lane, a) {
			continue
		}
		if until = a.at + holdTime; send.refusal == nil {
			until = min(until, o.congestedUntil)
		}
	}
	return until
}

// inDoubt reports whether a refusal of a new attempt would leave an earlier one open.
func (o *Outbox) inDoubt(now time.Duration, send *Send) bool {
	return slices.ContainsFunc(send.open, func(a attempt) bool { return now >= a.at+shedAge || o.lost(send.lane, a) })
}

// hint returns how long to heed a setback. A refusal says nothing of a lane's next attempt if that
// will be the first to be excused, or follows a question that the home could not answer.
func (o *Outbox) hint(now time.Duration, made attempt, problem *wire.Problem) time.Duration {
	unlikeNext := !made.inDoubt || made.expiresMs == 0 && !o.onlyAsks(now, made.send)
	if problem.Code == wire.Code_CODE_OVERLOADED && made.send == made.send.lane.queue[0] && unlikeNext {
		return 0
	}
	return problem.Retry()
}

// lost reports whether an open attempt is unlikely to get an answer that closes it.
func (o *Outbox) lost(l *lane, a attempt) bool {
	return a.answered || a.epoch != l.Epoch || a.number < o.newsOf(l).electedBy ||
		a.link != o.seen.primary && a.link != o.seen.standby
}
