package peer

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/keyed"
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
		// A leader's denial, which has its term, is of a deletion and not of the grant.
		if ack := kind.Ack; ack.Problem.GetCode() == wire.Code_CODE_DENIED && ack.Term == 0 && !p.denialEndsSend(now, ack) {
			// With this code only its own channel waits.
			ack.Problem = wire.Problemf(wire.Code_CODE_OUT_OF_ORDER, "%v, and the grant is being renewed", ack.Problem).WithRetry(renewalWait)
		}
	}
}

func (p *Peer) denialEndsSend(now time.Duration, ack *wire.Ack) bool {
	send, addedAt := p.core.Outbox.SendOf(ack.Attempt)
	if send == nil {
		return true
	}
	madeAt := p.renewal.PastMoment(addedAt)
	revoked := p.revokedIn(send.Channel, ack.Problem)
	final := revoked && p.banned(now) || p.denialEnds(now, madeAt, rightFor(send, ack.Problem), send.Channel)
	return final && (!revoked || p.renewal.Consult(now, madeAt))
}

// rightFor returns what a grant must allow for a send that has met a denial.
func rightFor(send *wire.Content, denial *wire.Problem) func(*access.Grant, string) bool {
	user := send.ActsFor()
	switch {
	case keyed.SendsShared(send):
		return func(g *access.Grant, channel string) bool { return user == "" && g.MayModerate(channel) }
	case user == "":
		return (*access.Grant).MayPost
	}
	return func(g *access.Grant, channel string) bool {
		return g.MayPostAs(user, channel) && (denial.UserRevokedMs == 0 || g.IssuedMsFor(user) > denial.UserRevokedMs)
	}
}

// revokedIn reports whether a bridge has said, before a denial or in it, that the callback's grant is revoked in a channel.
func (p *Peer) revokedIn(channel string, denial *wire.Problem) bool {
	own := p.grants.renewed
	return p.renewal.RevokedIn(channel) || own != nil && denial.Ban != nil && access.Reaches(denial.Ban, own.Issued().UnixMilli())
}

// denialIsFinal is denialEndsRead for a caller without the lock. firstDeniedAt is zero before a read's first denial.
func (p *Peer) denialIsFinal(firstDeniedAt *time.Duration, channel string) bool {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	*firstDeniedAt = cmp.Or(*firstDeniedAt, now)
	return p.denialEndsRead(now, *firstDeniedAt, channel)
}

func (p *Peer) denialEndsRead(now, firstDeniedAt time.Duration, channel string) bool {
	return p.denialEnds(now, p.renewal.PastMoment(firstDeniedAt), (*access.Grant).MayRead, channel)
}

// denialEnds takes a bridge's denial of a request that needs a right in a channel, and reports whether it is final.
// Of a right that the peer has lost, only what the backend has said since a moment counts: it may have let the user back in.
func (p *Peer) denialEnds(now time.Duration, since renewal.Moment, right func(*access.Grant, string) bool, channel string) bool {
	final := p.renewal.RequestDenied(now, p.grants.promise(right, channel, p.networkTime(now)))
	return final && (!p.grants.mayRegain(right, channel) || p.renewal.Consult(now, since))
}

// banned reports whether the backend has been asked to replace a revoked grant, and has failed. That is
// how many a backend says no, so sends wait no longer. Channels do, since they lose nothing by it.
func (p *Peer) banned(now time.Duration) bool {
	own := p.grants.renewed
	return own != nil && own.unreplaced && own.ExpiresAt.After(p.networkTime(now))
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
	if denial := p.onceConsulted(now, p.requestedAt, p.lockedOut(now)); denial != nil {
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

// shutOut is lockedOut, but holds also once the backend has failed to replace a revoked grant.
func (p *Peer) shutOut(now time.Duration) *wire.Problem {
	return cmp.Or(p.lockedOut(now), p.denialIf(now, p.banned(now)))
}

func (p *Peer) refusedForGood() bool {
	return p.core.Uplink.Refusal.Permanent() && !p.renewal.Replacing()
}

// denialOfSends is lockedOut for sends. It refuses those that could not wait for the backend's clock to pass a revocation.
func (p *Peer) denialOfSends(now time.Duration) *wire.Problem {
	if wait := p.renewal.VoidFor(); p.denialIf(now, wait > longestVoidWait) != nil {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the backend's grants are void until its clock has passed a revocation").WithRetry(wait)
	}
	return p.onceConsulted(now, p.requestedAt, p.shutOut(now))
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

func (p *Peer) moment() renewal.Moment {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.renewal.Moment(now)
}
