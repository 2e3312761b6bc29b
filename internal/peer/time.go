package peer

import "time"

// Time returns the network's time, or the zero time until a bridge has told it.
func (p *Peer) Time() time.Time {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.knownTime(now)
}
