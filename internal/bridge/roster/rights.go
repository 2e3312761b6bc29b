package roster

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Reject tells a peer that one of its grants is not honoured, and has later denials say why.
func (r *Roster) Reject(link wire.LinkID, rejected *wire.Rejected) {
	if peer := r.members[link]; peer != nil {
		peer.Rights = peer.Rights.Rejecting(rejected)
		r.Effects.Send(link, rejected)
	}
}

// SetIssuers ends the grants of all other issuers. The next beats end the channels and links that rested on them.
func (r *Roster) SetIssuers(issuers []identity.Key) {
	if slices.Equal(issuers, r.netmap.Issuers) {
		return
	}
	for slot := range r.slots {
		for peer := range r.slots[slot].All {
			rights, withdrawn := peer.Rights.SignedBy(issuers)
			r.narrow(peer, rights, withdrawn)
		}
	}
}

func (r *Roster) narrow(peer *member, rights access.Rights, withdrawn []*wire.Rejected) {
	peer.Rights = rights
	for _, one := range withdrawn {
		r.Reject(peer.link, one)
	}
	for m := range peer.joined.All {
		m.untilMs = 0
	}
}
