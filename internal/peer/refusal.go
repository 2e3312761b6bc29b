package peer

import "github.com/shardline/shardline/internal/wire"

// Refusal returns why Send would refuse a message now, or nil. Asking first spares a flood its signatures.
func (p *Peer) Refusal(frame *wire.Send) *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	return p.core.Outbox.Refusal(now, frame)
}
