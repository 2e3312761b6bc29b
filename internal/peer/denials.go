package peer

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	renewalWait = 250 * time.Millisecond
	// longestVoidWait leaves a send some of its time for the dial that follows.
	longestVoidWait = outbox.Patience / 2
	// warningTime is how long Status shows a warning, and how often the log repeats one.
	warningTime = time.Minute
)

// warning is the latest thing that a bridge has said, and that only a person can mend.
type warning struct {
	text               string
	until, loggedUntil time.Duration
}

func (p *Peer) warn(now time.Duration, problem *wire.Problem) {
	if w := &p.warning; problem.GetDetail() != w.text || now >= w.loggedUntil {
		p.config.Logger.Warn("a bridge has turned the peer down", "reason", problem.GetDetail())
		w.text, w.loggedUntil = problem.GetDetail(), now+warningTime
	}
	p.warning.until = now + warningTime
}

// Warning returns why a bridge has lately turned down a grant or the peer's key, or "".
func (p *Peer) Warning() string {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if now >= p.warning.until {
		return ""
	}
	return p.warning.text
}

// screen takes what a bridge's frame says of the peer's rights, before the cores see it.
func (p *Peer) screen(now time.Duration, frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Rejected:
		p.takeRejection(now, kind.Rejected)
	case *wire.Frame_Beat:
		if echo := kind.Beat.Echo; echo != 0 && echo != wire.SoundingStamp {
			p.grants.readThrough(time.Duration(echo - 1))
		}
	case *wire.Frame_Goodbye:
		if kind.Goodbye.Code == wire.Code_CODE_KEY_IN_USE {
			p.warn(now, kind.Goodbye)
		}
	case *wire.Frame_Ack:
		if kind.Ack.Problem.GetCode() == wire.Code_CODE_DENIED {
			p.screenDenialOfSend(now, kind.Ack)
		}
	}
}

func (p *Peer) screenDenialOfSend(now time.Duration, ack *wire.Ack) {
	send, addedAt := p.core.Outbox.SendOf(ack.Attempt)
	if send == nil {
		return
	}
	need := needOf(send, ack.Problem)
	if ack.Term != 0 && send.ActsFor() != "" {
		// No grant lets a backend delete another's message for a user.
		return
	} else if ack.Term != 0 {
		// A leader's denial, which has its term, says that the message to delete is another's.
		need.right = (*access.Grant).MayModerate
	}
	if verdict := p.judge(now, addedAt, need, ack.Problem); verdict.final() {
		ack.Problem.Lack = verdict.lack()
	} else {
		// With this code only its own channel waits.
		ack.Problem = wire.Problemf(wire.Code_CODE_OUT_OF_ORDER, "%v, and the grant is being renewed", ack.Problem).WithRetry(renewalWait)
	}
}

func (p *Peer) takeRejection(now time.Duration, rejected *wire.Rejected) {
	held := p.grants.tagged(rejected.Grant)
	if held == nil {
		return
	}
	held.void, held.rejected = held.void || !rejected.Partly, true
	if held == p.grants.renewed {
		p.renewal.Rejected(now, rejected)
		p.fallBack(now, rejected)
	}
	// A grant that ran out while the peer was away is nobody's fault.
	if p.core.Uplink.Answering() || held.ExpiresAt.After(p.started.Add(now)) {
		p.warn(now, rejected.Problem)
	}
}

// fallBack has new links shown the callback's earlier grants, if its latest is turned down for a fault of its own.
func (p *Peer) fallBack(now time.Duration, rejected *wire.Rejected) {
	if rejected.Partly {
		return
	}
	if rejected.Revoked || rejected.Withdrawn {
		p.grants.earlier, p.grants.standIn = nil, false
		return
	}
	p.grants.standIn = true
	p.grants.dropVoid(p.knownTime(now))
	p.core.Uplink.SetGrants(p.grants.tokens())
}

// noteRequest makes a new send or watch of a locked-out peer wait for a call of the backend.
func (p *Peer) noteRequest(now time.Duration) {
	if p.shutOut(now) != nil && p.renewal.Consult(now, p.requestedAt) {
		// Those that have had their wait must not begin another.
		p.denyWaiting(now)
		p.requestedAt, p.consulting = p.renewal.Moment(now), true
		p.renewal.Consult(now, p.requestedAt)
	}
}

// denyWaiting ends the sends and watches of a peer that no bridge lets in.
func (p *Peer) denyWaiting(now time.Duration) {
	p.consulting = p.consulting && now < p.requestedAt.WaitEnd()
	if denial := p.denialOfSends(now); denial != nil {
		p.core.Outbox.Deny(denial)
	}
	if denial := p.onceConsulted(now, p.requestedAt, p.lockedOutForGood(now)); denial != nil && !p.core.Muted() {
		p.core.Watches.EndAll(denial)
		p.core.Listenings.EndAll(denial)
	}
}

// onceConsulted holds a denial back until the backend has been asked since the request was made.
func (p *Peer) onceConsulted(now time.Duration, madeAt renewal.Moment, denial *wire.Problem) *wire.Problem {
	if denial == nil || !p.renewal.Consult(now, madeAt) {
		return nil
	}
	return denial
}

// lockedOut returns the bridges' denial of the peer, once its backend has had its say.
func (p *Peer) lockedOut(now time.Duration) *wire.Problem {
	return p.denialIf(now, p.renewal.Hopeless(now) || p.renewal.MissedLastCall(now))
}

// lockedOutForGood is lockedOut for the requests that last: watches, listeners, followers of state and tails.
func (p *Peer) lockedOutForGood(now time.Duration) *wire.Problem {
	return p.denialIf(now, p.renewal.GivenUp(now) || p.renewal.MissedLastCall(now))
}

// shutOut is lockedOut, but holds also once the backend has failed to replace a revoked grant.
func (p *Peer) shutOut(now time.Duration) *wire.Problem {
	return cmp.Or(p.lockedOut(now), p.denialIf(now, p.banned(now)))
}

func (p *Peer) refusedForGood() bool {
	return p.core.Uplink.Refusal.Permanent() && !p.renewal.Replacing()
}

// denialOfSends is lockedOut for sends. It refuses those that could not wait for the backend's clock to pass a revocation.
func (p *Peer) denialOfSends(now time.Duration) *wire.Problem {
	if wait := p.renewal.VoidFor(); p.denialIf(now, wait > longestVoidWait && !p.banned(now)) != nil {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the backend's grants are void until its clock has passed a revocation").WithRetry(wait)
	}
	denial := proto.CloneOf(p.onceConsulted(now, p.requestedAt, p.shutOut(now)))
	if denial != nil {
		denial.Lack = p.judgeLockout(now).lack()
	}
	return denial
}

// denialIf returns the bridges' refusal of the peer. They name each grant that they turn down, so it says nothing of one shown since.
func (p *Peer) denialIf(now time.Duration, final bool) *wire.Problem {
	refusal := p.core.Uplink.Refusal
	if final && refusal.GetCode() == wire.Code_CODE_DENIED && !p.core.Uplink.Answering() && !p.grants.anyOtherHolds(p.knownTime(now)) {
		return refusal
	}
	return nil
}

// denialOfReads is lockedOut for a read or a tail. One that awaits a grant is denied only once none can come.
func (p *Peer) denialOfReads(madeAt renewal.Moment, awaitsGrant bool) *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if awaitsGrant && !p.renewal.Hopeless(now) {
		return nil
	}
	return p.onceConsulted(now, madeAt, p.lockedOut(now))
}

// denialOfFollower is denialOfReads for a read that lasts.
func (p *Peer) denialOfFollower(madeAt renewal.Moment) *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.onceConsulted(now, madeAt, p.lockedOutForGood(now))
}

// countDenial reports whether a follower has borne with a failing backend for as long as a watch would.
func (p *Peer) countDenial(streak *renewal.Streak) (over bool) {
	p.hub.Lock()
	defer p.hub.Unlock()
	return p.core.Watches.Count(streak)
}

// Moment returns the present, as the calls of the backend count it.
func (p *Peer) Moment() renewal.Moment {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.renewal.Moment(now)
}
