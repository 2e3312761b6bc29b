package peer

import (
	"fmt"
	"time"
)

// expirySlack is how much sooner a bridge may see a grant end than the peer does.
const expirySlack = time.Second

// KeepUser makes it a failure of the callback to return another user's grant. Otherwise the next link would be that
// user's, and so would every send that is still open.
func (p *Peer) KeepUser(user string) {
	p.hub.Lock()
	defer p.hub.Unlock()
	p.grants.keptUser = user
}

func (g *grants) checkKeptUser(renewed *grant) error {
	if g.keptUser != "" && renewed.Subject != g.keptUser {
		return fmt.Errorf("it is for user %q, and the outbox is %q's", renewed.Subject, g.keptUser)
	}
	return nil
}

// User is "" until a bridge has welcomed the peer as the user of its latest grant.
func (p *Peer) User() string {
	p.hub.Lock()
	defer p.hub.Unlock()
	if latest := p.grants.renewed; latest == nil || latest.Subject != p.core.Uplink.User {
		return ""
	}
	return p.core.Uplink.User
}

// LackedGrantSince reports whether the callback's grant has been expired at any moment since then.
// A denial may then say nothing of the user's rights.
func (p *Peer) LackedGrantSince(then time.Time) bool {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.lacksGrant(now) || !p.grants.lackedUntil.Before(then)
}

func (p *Peer) lacksGrant(now time.Duration) bool {
	latest := p.grants.renewed
	return latest == nil || latest.ExpiresAt.Before(p.networkTime(now).Add(expirySlack))
}
