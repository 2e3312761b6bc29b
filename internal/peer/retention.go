package peer

import (
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
)

// Retention returns how long a channel keeps its messages, or 0 if that is for ever or the peer has no map.
func (p *Peer) Retention(channel string) time.Duration {
	p.hub.Lock()
	defer p.hub.Unlock()
	return p.core.Retention(channel)
}

// Offline returns a channel that is closed when the peer may have connected. It returns nil if a send can get its
// answer now, because the peer is connected or banned.
func (p *Peer) Offline() <-chan struct{} {
	p.hub.Lock()
	defer p.hub.Unlock()
	if p.state != uplink.Connecting || p.renewal.RevokedIn("") {
		return nil
	}
	return p.changed
}
