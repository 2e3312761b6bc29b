package peer

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Retention returns how long a channel keeps its messages, or 0 if that is for ever or the peer has no map.
func (p *Peer) Retention(channel string) time.Duration {
	p.hub.Lock()
	defer p.hub.Unlock()
	if p.core.Map == nil {
		return 0
	}
	return time.Duration(min(p.core.Map.RetentionOf(channel), int64(wire.Never/time.Second))) * time.Second
}
