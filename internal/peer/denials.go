package peer

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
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
	case *wire.Frame_Goodbye:
		if kind.Goodbye.Code == wire.Code_CODE_KEY_IN_USE {
			p.warn(now, kind.Goodbye)
		}
	case *wire.Frame_Ack:
		// A leader's denial, which has its term, is of a deletion and not of the grant.
		if ack := kind.Ack; ack.Problem.GetCode() == wire.Code_CODE_DENIED && ack.Term == 0 && !p.denialEndsSend(now, ack.Attempt) {
			// With this code only its own channel waits.
			ack.Problem = wire.Problemf(wire.Code_CODE_OUT_OF_ORDER, "%v, and the grant is being renewed", ack.Problem).WithRetry(renewalWait)
		}
	}
}

func (p *Peer) denialEndsSend(now time.Duration, attempt uint64) bool {
	channel := p.core.Outbox.ChannelOf(attempt)
	return channel == "" || p.banned(now) || p.renewal.RequestDenied(now, p.grants.allow((*access.Grant).MayPost, channel, p.networkTime(now)))
}

// banned reports whether the backend has been asked to replace a revoked grant, and has failed. That is
// how many a backend says no, so sends wait no longer. Channels do, since they lose nothing by it.
func (p *Peer) banned(now time.Duration) bool {
	return p.grants.renewed.unreplaced && p.grants.renewed.ExpiresAt.After(p.networkTime(now))
}

func (p *Peer) takeRejection(now time.Duration, rejected *wire.Rejected) {
	held := p.grants.tagged(rejected.Grant)
	if held == nil {
		return
	}
	held.void = held.void || !rejected.Partly
	if held.token == p.grants.renewed.token {
		p.renewal.Rejected(now, rejected)
	}
	// A grant that ran out while the peer was away is nobody's fault.
	if p.core.Uplink.Answering() || held.ExpiresAt.After(p.started.Add(now)) {
		p.warn(now, rejected.Problem)
	}
}

// lockedOut returns the bridges' denial of the peer, once its backend has had its say.
func (p *Peer) lockedOut(now time.Duration) *wire.Problem {
	return p.denialIf(p.renewal.Hopeless(now) || p.renewal.MissedLastCall(now))
}

func (p *Peer) refusedForGood() bool {
	return p.core.Uplink.Refusal.Permanent() && !p.renewal.Replacing()
}

// denialOfSends is lockedOut for sends. It refuses those that could not wait for the backend's clock to pass a revocation.
func (p *Peer) denialOfSends(now time.Duration) *wire.Problem {
	if wait := p.renewal.VoidFor(); p.denialIf(wait > longestVoidWait) != nil {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the backend's grants are void until its clock has passed a revocation").WithRetry(wait)
	}
	return cmp.Or(p.lockedOut(now), p.denialIf(p.banned(now)))
}

func (p *Peer) denialIf(final bool) *wire.Problem {
	if refusal := p.core.Uplink.Refusal; final && refusal.GetCode() == wire.Code_CODE_DENIED && !p.core.Uplink.Answering() {
		return refusal
	}
	return nil
}

// denialOfReads lets a read use its patience while a grant may yet come. A tail has no end to that.
func (p *Peer) denialOfReads() *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.denialIf(p.renewal.Hopeless(now))
}

func (p *Peer) denialOfTails() *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.lockedOut(now)
}
