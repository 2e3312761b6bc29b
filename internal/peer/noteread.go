package peer

import (
	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// NoteRead takes each record before the program gets it, so that the outbox never repeats a post that it knows to be deleted.
func (p *Peer) NoteRead(channel string, record chain.Record) {
	if outbox.Concerns(identity.Of(p.config.Key), record) {
		p.hub.Lock()
		defer p.hub.Unlock()
		p.core.Outbox.NoteRead(channel, record)
	}
}
