package peer

import "fmt"

// KeepUser makes it a failure of the callback to return another user's grant. Otherwise the next link would be that
// user's, and so would every send that is still open.
func (p *Peer) KeepUser(user string) {
	p.hub.Lock()
	defer p.hub.Unlock()
	p.grants.keptUser = user
}

func (p *Peer) hasOutbox() bool { return p.grants.keptUser != "" }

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
