package renewal

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge can say only that the grants it was shown do not allow a channel. Whether the user has
// lost the channel is for the backend to say. So a denial starts an appeal: the backend is asked at
// once, and the channel is held until it has had its say. Nothing is delivered meanwhile.
const (
	// appealTime is how long the backend may fail while bridges are in reach.
	appealTime = 30 * time.Second
	// sayTime outlasts a dial and the uplink's wait for a denial to stand.
	sayTime = 10 * time.Second
	// wakingTime outlasts the uplink's wait for a denial to stand, and the call of the backend that follows.
	wakingTime = 5 * time.Second
	// lastCallTime is how long a denial waits for the call at a grant's end. It must be reported within 5 s.
	lastCallTime = 3 * time.Second
)

type denial struct {
	channel string
	problem *wire.Problem
	// putOffAt is zero unless it has been put off.
	putOffAt Moment
}

// try is a channel's Join after the backend's say, under a grant that ends at expiresMs.
type try struct {
	at        time.Duration
	expiresMs int64
}

func (r *Renewal) appealing() bool { return r.appealedAt != wire.Never }

// Appeal notes that bridges deny the peer, and has the backend asked until that is over.
func (r *Renewal) Appeal(now time.Duration) {
	if !r.appealing() {
		r.appealAfresh(now)
	}
}

// appealAfresh forgets what the backend has said, since the grant that it gave has stopped working.
func (r *Renewal) appealAfresh(now time.Duration) {
	clear(r.tries)
	r.appealed, r.appealedAt = false, wire.Never
	r.appeal(now)
}

func (r *Renewal) appeal(now time.Duration) {
	if !r.appealing() {
		r.appealedAt = now
		r.startAfresh(now)
	}
}

// Denied takes a channel that a bridge has denied, and that the peer has left. Call Review next.
func (r *Renewal) Denied(channel string, problem *wire.Problem) {
	r.unseen = append(r.unseen, denial{channel: channel, problem: problem})
}

// Review settles the denials on which the backend has had its say, and appeals against the rest.
func (r *Renewal) Review(now time.Duration) {
	if r.peer.Answering() {
		r.clockMs = max(r.clockMs, r.peer.NetworkMs(0))
	}
	r.takeUpPutOff(now)
	if r.appealed && r.endedSince(now, r.grantedAt, r.expiresMs) && len(r.unseen) > 0 {
		r.appealAfresh(now)
	}
	var tried []string
	for _, d := range r.unseen {
		// Only a peer that has a bridge knows the time well enough to call its grant current.
		leftOut := r.peer.Answering() && now < r.endAt() && !r.peer.MayRead(now, d.channel)
		switch {
		case d.problem.GetCode() != wire.Code_CODE_DENIED || r.retriedWithin(now, d.channel, sayTime):
			r.end(d)
		case d.putOffAt == Moment{} && (leftOut || r.appealIsDecided(now)):
			r.putOffDenial(now, d)
		case leftOut:
			r.end(d)
		case d.putOffAt != Moment{} && !r.premature():
			if r.lastTry(now, d) {
				tried = append(tried, d.channel)
			}
		default:
			if r.held.Put(d.channel, d); !r.checked[d.channel] || !r.peer.Answering() {
				r.unchecked = append(r.unchecked, d.channel)
			}
		}
	}
	if r.unseen, r.reviewedAt = nil, now; len(tried) > 0 {
		r.peer.Join(tried)
	}
	switch {
	case r.held.Len() > 0 && r.backendHasSpoken(now):
		r.settle(now)
	case r.held.Len() > 0:
		if r.appeal(now); r.peer.Answering() {
			r.check(now)
		}
	case r.appealing() && r.peer.Answering() && now < r.renewAt() && r.callIsOver(now):
		// The appeal's next call may have been put off beyond a short grant's end.
		r.appealedAt, r.retry, r.retryAt = wire.Never, firstRetry, min(r.retryAt, now+firstRetry)
	}
}

// reviewAt returns when held channels have waited long enough for the last call, or Never.
func (r *Renewal) reviewAt() time.Duration {
	if r.held.Len() == 0 || r.reviewedAt >= r.lastCallEnd() {
		return wire.Never
	}
	return r.lastCallEnd()
}

// lastCallEnd leaves out a stall, during which the backend could not be heard.
func (r *Renewal) lastCallEnd() time.Duration { return max(r.endAt(), r.peer.WokeAt()) + lastCallTime }

// callIsOver reports whether the appeal has had an answer, or a failure and the gap after it. If it
// ended sooner, each denial would begin a new one, and cancel the last one's call.
func (r *Renewal) callIsOver(now time.Duration) bool {
	return r.answered(now) || !r.calling && r.retry > firstRetry && now >= r.retryAt
}

// check tries a channel without waiting for the backend, if a grant names it. The denial may have
// waited in a link while that grant came.
func (r *Renewal) check(now time.Duration) {
	var channels []string
	for _, channel := range r.unchecked {
		if r.Holds(channel) && r.worthTrying(now, channel) {
			r.held.Delete(channel)
			r.checked[channel], channels = true, append(channels, channel)
		}
	}
	if r.unchecked = nil; len(channels) > 0 {
		r.peer.Join(channels)
	}
}

// worthTrying reports whether a grant that is not known to be void names a channel.
func (r *Renewal) worthTrying(now time.Duration, channel string) bool {
	if r.RevokedIn(channel) {
		return r.peer.MayReadByHand(now, channel)
	}
	return r.peer.MayRead(now, channel)
}

func (r *Renewal) retriedWithin(now time.Duration, channel string, span time.Duration) bool {
	last, retried := r.tries[channel]
	return retried && now < last.at+span && !r.endedSince(now, last.at, last.expiresMs)
}

// endedSince reports whether a grant has run out since a moment. A denial may then be of that alone,
// and says nothing of what was tried or answered at that moment.
func (r *Renewal) endedSince(now, at time.Duration, expiresMs int64) bool {
	end := r.endOf(expiresMs)
	return at < end && now >= end
}

// RequestDenied takes a bridge's denial of a read or a send, and reports whether that is final.
// named is whether the latest grant, or an added one that no bridge has turned down, names the channel for it.
func (r *Renewal) RequestDenied(now time.Duration, named bool) (final bool) {
	if (now >= r.endAt() || r.rejected && named) && !r.backendHasSpoken(now) {
		r.appeal(now)
		return false
	}
	// A bridge says so first if it turns a grant down. Otherwise that had yet to arrive, or has ended by the bridge's clock.
	return r.rejected || !named
}

// Hopeless reports whether the latest grant is turned down, and the backend has answered an appeal
// against that, or has had its time to.
func (r *Renewal) Hopeless(now time.Duration) bool {
	return r.rejected && r.appealIsDecided(now)
}

// GivenUp is Hopeless for a request that lasts. That loses nothing by waiting, so like a channel it outlasts a backend's
// first answers, which after a sleep may be as old as the grant that has ended.
func (r *Renewal) GivenUp(now time.Duration) bool {
	return r.Hopeless(now) && (r.Revoked() || r.grantedAt-r.appealedAt >= wakingTime || r.heardAt-r.appealedAt >= appealTime)
}

// CalledSince reports whether a call that began after a moment has brought a grant, and whether one has ended at all.
func (r *Renewal) CalledSince(made Moment) (granted, ended bool) {
	return r.lastGranted > made.calls, r.lastEnded > made.calls
}

func (r *Renewal) appealIsDecided(now time.Duration) bool {
	return r.answered(now) || r.heardAt-r.appealedAt >= appealTime
}

// Moment is when a request was made, and how many calls of the backend had begun by then.
type Moment struct {
	at    time.Duration
	calls int
}

// Moment returns the present one.
func (r *Renewal) Moment(now time.Duration) Moment { return Moment{now, r.calls} }

// PastMoment returns an earlier one. Of the calls since then, only the latest counts.
func (r *Renewal) PastMoment(at time.Duration) Moment {
	if r.askedAt > at {
		return Moment{at, r.calls - 1}
	}
	return Moment{at, r.calls}
}

// WaitEnd returns when a request of that moment has waited long enough for the backend.
func (m Moment) WaitEnd() time.Duration { return m.at + lastCallTime }

// Consult reports whether the backend has been asked since a request was made, or has had its time for that.
// Until then it has the backend asked, once a second after a burst: it may have a grant by now.
func (r *Renewal) Consult(now time.Duration, made Moment) (done bool) {
	done = r.lastEnded > made.calls || now >= made.WaitEnd() || r.hangsAtEnd(now)
	if !done && r.calls == made.calls && !r.consulting {
		r.consulting, r.consultedAt = true, now
	}
	return done
}

// Flooded reports whether denials come faster than the backend may be asked, or than it answers. Its last word, which
// is then under a second old or all that can be had, must do for a caller that cannot wait a second for each.
func (r *Renewal) Flooded(now time.Duration) bool {
	if r.calling {
		return r.untroubled() && now >= r.askedAt+lastCallTime
	}
	return r.untroubled() && now < r.creditAt()
}

// untroubled reports whether bridges honour the latest grant, as far as the peer knows.
func (r *Renewal) untroubled() bool { return !r.appealing() && !r.rejected }

func (r *Renewal) creditAt() time.Duration { return r.paidUntil - (consultBurst-1)*firstRetry }

// hangsAtEnd reports whether the call at the end of a grant that no bridge has turned down is still open after its time.
func (r *Renewal) hangsAtEnd(now time.Duration) bool {
	return r.calling && !r.rejected && r.MissedLastCall(now)
}

func (r *Renewal) answered(now time.Duration) bool {
	return r.appealed && now < r.saidUntil && !r.endedSince(now, r.grantedAt, r.expiresMs)
}

// backendHasSpoken reports whether the backend has just answered, or has not although it could have.
func (r *Renewal) backendHasSpoken(now time.Duration) bool {
	return r.appealIsDecided(now) || r.MissedLastCall(now)
}

// MissedLastCall reports whether the backend has let the grant run out, while the peer was in touch.
func (r *Renewal) MissedLastCall(now time.Duration) bool {
	// The peer has been in touch and undenied from when the renewal fell due to about the grant's end.
	sawItEnd := r.backAt < r.renewAt() && min(r.heardAt, r.appealedAt) >= max(r.renewAt(), r.endAt()-awayTime)
	return sawItEnd && now >= r.lastCallEnd()
}

// settle tries a channel once more if a grant names it, since the denial may be older than that grant.
func (r *Renewal) settle(now time.Duration) {
	for d := range r.held.All {
		r.lastTry(now, d)
	}
	r.unchecked = nil
	r.Rejoin(now)
}

// lastTry reports whether a channel is to be joined once more, and ends it otherwise.
func (r *Renewal) lastTry(now time.Duration, d denial) bool {
	if r.retriedWithin(now, d.channel, appealTime) || !r.worthTrying(now, d.channel) {
		r.end(d)
		return false
	}
	r.tries[d.channel] = try{now, r.expiresMs}
	return true
}

// Rejoin follows the held channels that a grant names. Call it when one is added by hand.
func (r *Renewal) Rejoin(now time.Duration) {
	var channels []string
	for d := range r.held.All {
		if r.peer.MayRead(now, d.channel) {
			r.held.Delete(d.channel)
			channels = append(channels, d.channel)
		}
	}
	r.peer.Join(channels)
}

func (r *Renewal) end(d denial) {
	r.Forget(d.channel)
	r.peer.End(d.channel, d.problem)
}

// Holds reports whether a channel waits for the backend.
func (r *Renewal) Holds(channel string) bool {
	return r.held.Get(channel) != denial{} || r.putOff.Get(channel) != denial{}
}

// HoldsAny reports whether any channel does.
func (r *Renewal) HoldsAny() bool { return r.held.Len()+r.putOff.Len() > 0 }

// Forget drops a channel that nobody watches any more.
func (r *Renewal) Forget(channel string) {
	r.held.Delete(channel)
	r.putOff.Delete(channel)
	delete(r.tries, channel)
	delete(r.checked, channel)
}
