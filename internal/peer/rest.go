package peer

import "time"

// Rest drops every link, and ends unsettled sends as Close does. Until Reconnect the cores do not tick or dial.
func (p *Peer) Rest() {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.core.Outbox.Close(now)
	p.leavePath(now)
	p.hub.Rest()
}

// Reconnect ends a rest, or drops the links that the peer has, and dials at once. Sends and reads go on over the new links.
func (p *Peer) Reconnect() {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.leavePath(now)
	p.core.Uplink.Resume(now)
	p.hub.Wake()
}

func (p *Peer) leavePath(now time.Duration) {
	p.core.Uplink.Rest(now)
	p.core.Outbox.CheckLinks(now)
	p.renewal.LeavePath(now)
	p.setTrouble(nil, false)
	p.review(now)
}

// AwaitWake returns once the peer does not rest, or is closed.
func (p *Peer) AwaitWake() { p.hub.AwaitWake() }

// Mute keeps the peer's watches and listeners from the links that it makes, until it is called with false.
func (p *Peer) Mute(muted bool) {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.core.Mute(now, muted)
}

// Now returns the cores' time, which counts the host's sleep and which nobody can set.
func (p *Peer) Now() time.Duration { return p.hub.Now() }
