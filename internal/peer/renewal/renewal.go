// Package renewal keeps a peer's grant current. It decides when to ask the app's backend, and when
// a bridge's denial of a channel is final. It does no IO.
package renewal

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	firstRetry = time.Second
	maxRetry   = 30 * time.Second
	callTime   = 30 * time.Second
	// consultBurst denied requests in a row have the backend asked at once.
	consultBurst = 5
	// An appeal retries sooner. It also gives up its first call sooner, since a device that has slept
	// is likely to make that over a dead connection.
	maxAppealRetry      = 4 * time.Second
	firstAppealCallTime = 10 * time.Second
	// awayTime is more silence than one bridge's fault causes.
	awayTime = 5 * time.Second
	// deniedAwayTime is the same for a peer that is denied, which hears a bridge only when it dials.
	deniedAwayTime = 10 * time.Second
)

// Peer is the rest of the peer, as a renewal sees it.
type Peer interface {
	NetworkMs(now time.Duration) int64
	// Answering reports whether a bridge has welcomed the peer, and is not in doubt.
	Answering() bool
	// MayRead reports whether an unexpired grant names the channel, genuine or not.
	MayRead(now time.Duration, channel string) bool
	// MayReadByHand is MayRead for the grants that were not the backend's answer.
	MayReadByHand(now time.Duration, channel string) bool
	// Ask begins a call of the backend, which ends in Granted or Failed.
	Ask(limit time.Duration)
	// Abandon cancels the call, whose end is then not reported.
	Abandon()
	// WokeAt is when the process last came out of a stall.
	WokeAt() time.Duration
	HasMap() bool
	// Probe begins handshakes with a run of the map's bridges, taken as a ring, and ends in Probed.
	Probe(first, count int)
	// Join follows channels again, and End ends a channel's subscriptions.
	Join(channels []string)
	End(channel string, problem *wire.Problem)
}

// Renewal is a peer's dealings with its backend.
type Renewal struct {
	peer Peer
	rand *rand.Rand

	// expiresMs is the end of the backend's latest grant, and grantedAt when that came.
	expiresMs int64
	grantedAt time.Duration
	// clockMs is the furthest that network time has been ahead of the driver's since then. A beat that
	// has waited out a stall sets the peer's time back, and would bring an ended grant back to life.
	clockMs int64
	// lead is the share of that grant's life that is left when it is renewed.
	lead float64
	// saidUntil is how long that answer stands for the denials that follow it, if it answered an appeal.
	saidUntil time.Duration
	appealed  bool
	// rejected is whether a bridge has turned that grant down, in whole or in part.
	rejected bool
	dating
	// askedAt is when the latest call began.
	askedAt time.Duration
	calling bool
	// calls have begun, and lastEnded is the number of the latest to end. consulting is whether a request waits for another.
	calls, lastEnded int
	consulting       bool
	consultedAt      time.Duration
	// paidUntil is when the calls for requests so far would have ended, at one a second.
	paidUntil time.Duration
	// lastGranted is the number of the latest call that brought a grant.
	lastGranted int
	// retryAt is the earliest next call, and retry the wait after that one.
	retryAt, retry time.Duration
	probing        probing

	// heardAt and heardWall are when a bridge was last heard, and backAt when the last absence ended.
	heardAt, backAt time.Duration
	heardWall       time.Time

	// appealedAt is when the appeal began, or Never.
	appealedAt time.Duration
	reviewedAt time.Duration
	unseen     []denial
	held       ordered.Map[string, denial]
	// putOff are the denials that only an earlier word of the backend would settle. Each waits for a call of its own.
	putOff ordered.Map[string, denial]
	// unchecked are the held channels to try once a bridge answers, and checked those that have been.
	unchecked []string
	checked   map[string]bool
	tries     map[string]try
}

// New returns a renewal that asks on its first Tick.
func New(peer Peer, random *rand.Rand, wall time.Time) *Renewal {
	return &Renewal{
		peer: peer, rand: random, retry: firstRetry, heardWall: wall, appealedAt: wire.Never,
		probing: probing{at: wire.Never}, checked: map[string]bool{}, tries: map[string]try{}, clockMs: math.MinInt64,
	}
}

func (r *Renewal) endAt() time.Duration { return r.endOf(r.expiresMs) }

func (r *Renewal) endOf(expiresMs int64) time.Duration {
	return time.Duration(expiresMs-max(r.clockMs, r.peer.NetworkMs(0))) * time.Millisecond
}

// renewAt is worked out afresh, because the first grant comes before any bridge has told the time.
func (r *Renewal) renewAt() time.Duration {
	end := r.endAt()
	return end - time.Duration(r.lead*float64(max(end-r.grantedAt, time.Second)))
}

// Deadline returns when Tick is next due.
func (r *Renewal) Deadline() time.Duration {
	return min(r.callAt(), r.probeAt(), r.reviewAt(), r.putOffUntil())
}

func (r *Renewal) callAt() time.Duration {
	switch {
	case r.calling:
		return wire.Never
	case r.consulting && r.untroubled():
		// Only a call that begins later counts for a request.
		return max(r.consultedAt+1, r.creditAt())
	case r.consulting:
		return min(r.retryAt, r.askedAt+firstRetry)
	case r.appealing() || r.expiresMs == 0 || r.rejected:
		return r.retryAt
	}
	return max(r.retryAt, r.renewAt())
}

// Tick asks the backend and probes bridges, if those are due.
func (r *Renewal) Tick(now time.Duration) {
	if r.tickProbe(now); now < r.callAt() {
		return
	}
	if r.consulting {
		r.paidUntil = max(r.paidUntil, now) + firstRetry
	}
	if r.calls == 0 {
		// A starved process may have needed all of that time to get here, and a probe costs it two handshakes.
		r.probing.at = min(r.probing.at, now+firstProbe)
	}
	r.calling, r.consulting, r.askedAt = true, false, now
	r.calls++
	if r.appealing() && r.retry == firstRetry {
		r.peer.Ask(firstAppealCallTime)
	} else {
		r.peer.Ask(callTime)
	}
}

// Granted ends a call that brought a grant, which is fresh unless the last call brought it too.
func (r *Renewal) Granted(now time.Duration, issued, expires time.Time, fresh bool) {
	r.note(r.askedAt, now, issued.UnixMilli(), r.peer.NetworkMs(now))
	// The bridges' time may also really go back, so each grant is judged afresh.
	maps.DeleteFunc(r.tries, func(_ string, last try) bool { return fresh && now >= r.endOf(last.expiresMs) })
	r.clockMs, r.lastGranted = math.MinInt64, r.calls
	// A Duration holds less than a grant that never ends might say.
	r.expiresMs = min(max(expires.UnixMilli(), 1), r.peer.NetworkMs(now)+(wire.Never/4).Milliseconds())
	r.grantedAt, r.saidUntil, r.lead = now, now+sayTime, (2+r.rand.Float64())/8
	if fresh && !r.appealing() && !r.rejected {
		r.retry = firstRetry
	}
	r.appealed, r.rejected = r.appealing(), r.rejected && !fresh || r.Revoked()
	clear(r.checked)
	r.endCall(now)
	if r.premature() {
		// That was neither an answer nor a failure, so the appeal begins again.
		r.appealAfresh(now)
		r.retryAt = r.firstAt + dateStep
	}
}

// Rejected notes that a bridge does not honour the latest grant. If one had taken it, or the cause is a
// revocation that was not known, the backend's answer is out of date, however recent.
func (r *Renewal) Rejected(now time.Duration, rejection *wire.Rejected) {
	if rejection.Withdrawn && !r.rejected || rejection.Ban != nil && !r.Revoked() {
		r.appealAfresh(now)
	}
	r.rejected, r.ban = true, cmp.Or(rejection.Ban, r.ban)
}

// Failed ends a call that brought no grant.
func (r *Renewal) Failed(now time.Duration) { r.endCall(now) }

func (r *Renewal) endCall(now time.Duration) {
	if r.appealing() && now-r.appealedAt < appealTime {
		r.retry = min(r.retry, maxAppealRetry)
	}
	r.lastEnded = r.calls
	r.calling, r.retryAt, r.retry = false, now+r.retry, min(2*r.retry, maxRetry)
	if end := r.endAt(); now < end {
		// A backend that has a new grant only at the last moment is still in time.
		r.retryAt = min(r.retryAt, end)
	}
}

// Heard notes a frame from a bridge. It needs the wall clock, as the driver's stops while a device sleeps.
func (r *Renewal) Heard(now time.Duration, wall time.Time) {
	silence := max(now-r.heardAt, wall.Sub(r.heardWall))
	betweenDials := r.appealing() && silence <= deniedAwayTime && r.peer.WokeAt() <= r.heardAt
	r.heardAt, r.heardWall = now, wall
	r.noteOnline(now)
	if silence <= awayTime || betweenDials {
		return
	}
	clear(r.tries)
	clear(r.checked)
	if r.backAt, r.saidUntil = now, 0; r.appealing() {
		r.appealedAt = now
	}
	r.startAfresh(now)
}

// startAfresh forgets the failures so far, and a call that may be hanging on a path that is gone.
func (r *Renewal) startAfresh(now time.Duration) {
	if r.calling {
		r.peer.Abandon()
	}
	r.calling, r.retryAt, r.retry = false, now, firstRetry
}
