package peer

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// expirySlack is how much sooner a bridge may see a grant end than the peer does.
	expirySlack = time.Second
	// callWait is how long a denied read waits for the backend before it is tried again. Its other channels wait too.
	callWait = 1250 * time.Millisecond
)

// verdict is what becomes of a request that a bridge has denied.
type verdict int

const (
	// tryAgain says that a grant which the peer holds, or is getting, may allow it.
	tryAgain verdict = iota
	// awaitCall says that the backend has yet to be asked.
	awaitCall
	// noGrant ends it for want of a usable grant, so it may succeed later.
	noGrant
	// noRight ends it because the backend's latest word is no.
	noRight
)

func (v verdict) final() bool { return v >= noGrant }

func (v verdict) lack() wire.Lack {
	if v == noRight {
		return wire.Lack_LACK_RIGHT
	}
	return wire.Lack_LACK_GRANT
}

// need is what a request asks of a grant.
type need struct {
	right   func(g *access.Grant, channel string) bool
	channel string
	// sends is set if the request cannot wait out a banned user's backend. A read loses nothing by that.
	sends bool
}

func toRead(channel string) need { return need{right: (*access.Grant).MayRead, channel: channel} }

// needOf is for a send that has met a denial.
func needOf(send *wire.Content, denial *wire.Problem) need {
	user, shared := send.ActsFor(), keyed.SendsShared(send)
	right := func(g *access.Grant, channel string) bool {
		switch {
		case shared:
			return user == "" && g.MayModerate(channel)
		case user == "":
			return g.MayPost(channel) || send.Deletes() && g.MayModerate(channel)
		}
		return g.MayPostAs(user, channel) && (denial.UserRevokedMs == 0 || g.IssuedMsFor(user) > denial.UserRevokedMs)
	}
	return need{right: right, channel: send.Channel, sends: true}
}

// judge is the one rule for a bridge's denial of a request. That ends only once the backend has been asked since a
// moment, as it may have widened the user's rights. In a flood of denials only what may be a stored post waits for that.
func (p *Peer) judge(now, since time.Duration, need need, denial *wire.Problem) verdict {
	made, revoked := p.renewal.PastMoment(since), p.revokedIn(need.channel, denial)
	promised := p.grants.promise(denial, need.right, need.channel, p.networkTime(now))
	switch final := need.sends && revoked && p.banned(now) || p.renewal.RequestDenied(now, promised); {
	case !final:
		return tryAgain
	case p.renewal.Flooded(now) && (!need.sends || !p.hasOutbox()):
		return noGrant
	case !p.renewal.Consult(now, made):
		return awaitCall
	case p.grantSeemsOver(now):
		return noGrant
	case revoked || !promised && !p.grants.renewed.void:
		return noRight
	}
	return noGrant
}

// judgeLockout is the verdict on a request of a peer that no bridge lets in, once its backend has had its say.
func (p *Peer) judgeLockout(now time.Duration) verdict {
	if p.renewal.RevokedIn("") && !p.grantSeemsOver(now) {
		return noRight
	}
	return noGrant
}

func (p *Peer) grantSeemsOver(now time.Duration) bool {
	latest := p.grants.renewed
	return latest == nil || latest.ExpiresAt.Before(p.networkTime(now).Add(expirySlack))
}

// revokedIn reports whether a bridge has said, before a denial or in it, that the callback's grant is revoked in a channel.
func (p *Peer) revokedIn(channel string, denial *wire.Problem) bool {
	own := p.grants.renewed
	return p.renewal.RevokedIn(channel) || own != nil && denial.Ban != nil && access.Reaches(denial.Ban, own.Issued().UnixMilli())
}

// banned reports whether the backend has been asked to replace a revoked grant, and has failed. That is
// how many a backend says no, so sends wait no longer. Channels do, since they lose nothing by it.
func (p *Peer) banned(now time.Duration) bool {
	own := p.grants.renewed
	return own != nil && own.unreplaced && own.ExpiresAt.After(p.networkTime(now))
}

func (p *Peer) denialEndsRead(now, firstDeniedAt time.Duration, channel string, denial *wire.Problem) bool {
	return p.judge(now, firstDeniedAt, toRead(channel), denial).final()
}

// denialIsFinal is judge for a caller without the lock. firstDeniedAt is zero before a request's first denial.
func (p *Peer) denialIsFinal(ctx context.Context, firstDeniedAt *time.Duration, need need, denial *wire.Problem) bool {
	for {
		now := p.hub.Lock()
		*firstDeniedAt = cmp.Or(*firstDeniedAt, now)
		verdict, callEnded, left := p.judge(now, *firstDeniedAt, need, denial), p.callEnded, *firstDeniedAt+callWait-now
		p.hub.Unlock()
		if verdict != awaitCall || left <= 0 {
			return verdict.final()
		}
		select {
		case <-callEnded:
		case <-time.After(left):
		case <-ctx.Done():
			return false
		}
	}
}
