package roster

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Rights returns what the peer on a link may do, and whether the link is a peer's at all.
func (r *Roster) Rights(link wire.LinkID) (access.Rights, bool) {
	if peer := r.members[link]; peer != nil {
		return peer.Rights, true
	}
	return access.Rights{}, false
}

// InForce returns rights less what is revoked or rests on a dropped issuer, and what to tell the peer of that.
// A grant is checked outside the lock, so all rights pass through here when they are taken in or used.
func (r *Roster) InForce(rights access.Rights) (access.Rights, []*wire.Rejected) {
	rights, dropped := rights.Without(r.dropped)
	rights, revoked := rights.Under(r.Bans.Of(rights.User))
	return rights, append(dropped, revoked...)
}

// Grant widens a peer's rights.
func (r *Roster) Grant(now time.Duration, link wire.LinkID, grant *access.Grant) error {
	peer := r.members[link]
	if peer == nil {
		return nil
	}
	rights, err := peer.Rights.With(grant, r.Feeds.NetworkMs(now))
	r.Clocks.Note(rights.IssuedMs(), r.Feeds.NetworkMs(now))
	rights, rejected := r.InForce(rights)
	peer.Rights = rights
	if i := slices.IndexFunc(rejected, func(one *wire.Rejected) bool { return one.Grant == grant.Tag() }); i >= 0 {
		r.Reject(link, rejected[i])
	}
	return err
}

// Reject tells a peer that one of its grants is not honoured, and has later denials say why.
func (r *Roster) Reject(link wire.LinkID, rejected *wire.Rejected) {
	if peer := r.members[link]; peer != nil {
		peer.Rights = peer.Rights.Rejecting(rejected)
		r.Effects.Send(link, rejected)
		r.note(peer.Arrival, "grant", "", rejected.Problem)
	}
}

// setIssuers ends the grants of all other issuers. The next beats end the links that rested on them.
func (r *Roster) setIssuers(issuers []identity.Key) {
	if slices.Equal(issuers, r.netmap.Issuers) {
		return
	}
	r.dropped = slices.DeleteFunc(slices.Concat(r.dropped, r.netmap.Issuers), func(key identity.Key) bool { return slices.Contains(issuers, key) })
	for slot := range r.slots {
		for peer := range r.slots[slot].All {
			r.narrow(peer, r.Feeds.NetworkMs(r.tickedAt))
		}
	}
}

// narrow takes from a peer the grants and channels that are no longer in force.
func (r *Roster) narrow(peer *member, networkMs int64) {
	rights, withdrawn := r.InForce(peer.Rights)
	peer.Rights, peer.allowedMs = rights, 0
	for _, one := range withdrawn {
		one.Withdrawn = true
		r.Reject(peer.link, one)
	}
	for m := range peer.joined.All {
		if m.untilMs = 0; m.ticket != nil && m.ticket.User != rights.TicketUser(m.topic.name) {
			m.ticket = nil
		}
		r.stillAllowed(m, networkMs)
	}
}

// sweepRights goes round the wheel twice as fast as the beats, so that a channel ends within a second of its grant.
func (r *Roster) sweepRights(now time.Duration) {
	networkMs := r.Feeds.NetworkMs(now)
	for i := range 2 {
		for peer := range r.slots[(2*r.turns+i)%beatSlots].All {
			if peer.allowedMs > networkMs {
				continue
			}
			peer.allowedMs = math.MaxInt64
			for m := range peer.joined.All {
				if r.stillAllowed(m, networkMs) {
					peer.allowedMs = min(peer.allowedMs, m.untilMs)
				}
			}
		}
	}
}

// stillAllowed ends a membership that no grant covers any more.
func (r *Roster) stillAllowed(m *membership, networkMs int64) bool {
	if m.untilMs > networkMs {
		return true
	}
	m.untilMs = m.peer.Rights.ReadUntil(m.topic.name)
	problem := m.peer.Rights.CheckRead(m.topic.name, networkMs)
	if problem != nil {
		r.Effects.Send(m.peer.link, &wire.Joined{Channel: m.topic.name, Problem: problem})
		r.note(m.peer.Arrival, "subscribe", m.topic.name, problem)
		r.leave(m)
	}
	return problem == nil
}
