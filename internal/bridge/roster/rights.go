package roster

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// rights holds each member to its grants, and to the bans and issuers that are in force.
type rights struct {
	*surroundings
	directory *directory
	wheel     *wheel
	channels  *channels
	watches   *watches
	// dismiss ends a peer's stay.
	dismiss func(*member, *wire.Problem)

	// dropped are those that were once among the issuers.
	issuers, dropped []identity.Key
	banNews
	disputes disputes
}

func (rs *rights) inForce(rights access.Rights) (access.Rights, []*wire.Rejected) {
	rights, dropped := rights.Without(rs.dropped)
	rights, revoked := rights.Under(rs.Bans.Of(rights.User))
	return rights, append(dropped, revoked...)
}

func (peer *member) setRights(rights access.Rights) {
	peer.Rights, peer.routine = rights, routine{}
	peer.publish(&rights)
}

func (peer *member) publish(rights *access.Rights) {
	if peer.published != nil {
		peer.published.Store(rights)
	}
}

// PublishRights keeps a link's rights where they can be read without the roster, and puts nil there when it leaves.
func (r *Roster) PublishRights(link wire.LinkID, to *atomic.Pointer[access.Rights]) {
	if peer := r.directory.byLink[link]; peer != nil {
		peer.published = to
		peer.publish(new(peer.Rights))
	}
}

func (rs *rights) grant(now time.Duration, link wire.LinkID, grant *access.Grant) error {
	peer := rs.directory.byLink[link]
	if peer == nil {
		return nil
	}
	rights, err := peer.Rights.With(grant, rs.Feeds.EarliestMs(now))
	rs.Clocks.Note(rights.IssuedMs(), rs.Feeds.NetworkMs(now))
	if rs.CannotJudge(now, rights) {
		rs.dismiss(peer, rs.Unconfirmed())
		return nil
	}
	rights, rejected := rs.inForce(rights)
	if problem := rs.checkDispute(now, rights); problem != nil {
		rs.dismiss(peer, problem)
		return nil
	}
	peer.setRights(rights)
	if i := slices.IndexFunc(rejected, func(one *wire.Rejected) bool { return one.Grant == grant.Tag() }); i >= 0 {
		rs.reject(link, rejected[i])
	}
	return err
}

func (rs *rights) reject(link wire.LinkID, rejected *wire.Rejected) {
	if peer := rs.directory.byLink[link]; peer != nil {
		peer.setRights(peer.Rights.Rejecting(rejected))
		rs.Effects.Send(link, rejected)
		rs.note(peer.Arrival, "grant", "", rejected.Problem)
	}
}

// setIssuers ends the grants and pending bans of all other issuers. The next beats end the links that rested on them.
func (rs *rights) setIssuers(issuers []identity.Key) {
	if slices.Equal(issuers, rs.issuers) {
		return
	}
	rs.Bans.Trust(issuers)
	rs.dropped = slices.DeleteFunc(slices.Concat(rs.dropped, rs.issuers), func(key identity.Key) bool { return slices.Contains(issuers, key) })
	rs.issuers = issuers
	for peer := range rs.wheel.all {
		rs.narrow(peer, rs.Feeds.NetworkMs(rs.wheel.tickedAt))
	}
}

// narrow takes from a peer the grants and channels that are no longer in force.
func (rs *rights) narrow(peer *member, networkMs int64) {
	rights, withdrawn := rs.inForce(peer.Rights)
	peer.setRights(rights)
	peer.allowedMs = 0
	for _, one := range withdrawn {
		one.Withdrawn = true
		rs.reject(peer.link, one)
	}
	for m := range peer.joined.All {
		if m.untilMs = 0; m.ticket != nil && m.ticket.User != rights.TicketUser(m.topic.name) {
			m.ticket = nil
		}
		rs.stillAllowed(m, networkMs)
	}
	rs.watches.narrow(peer, networkMs)
	peer.listenings.doubtRights()
	peer.reviewHeld(networkMs)
}

func (peer *member) reviewHeld(networkMs int64) {
	if peer.ReviewHeld != nil {
		peer.allowedMs = min(peer.allowedMs, peer.ReviewHeld(peer.Rights, networkMs))
	}
}

// NoteHeld has the link's ReviewHeld called once its right to read a channel has ended.
func (r *Roster) NoteHeld(link wire.LinkID, channel string) {
	if peer := r.directory.byLink[link]; peer != nil {
		peer.allowedMs = min(peer.allowedMs, peer.Rights.ReadUntil(channel))
	}
}

// sweep goes round the wheel twice as fast as the beats, so that a channel ends within a second of its grant.
func (rs *rights) sweep(now time.Duration) {
	networkMs := rs.Feeds.NetworkMs(now)
	first := 2 * rs.wheel.turns % beatSlots
	rs.sections.each(rs.wheel.countAt(first), func(s *section) {
		for slot := first; slot < first+2; slot++ {
			for peer := range s.at(slot) {
				if peer.allowedMs <= networkMs {
					s.unswept = append(s.unswept, peer)
				}
			}
		}
	})
	for _, s := range rs.sections.list {
		drain(&s.unswept, func(peer *member) {
			peer.allowedMs = math.MaxInt64
			peer.reviewHeld(networkMs)
			for m := range peer.joined.All {
				if rs.stillAllowed(m, networkMs) {
					peer.allowedMs = min(peer.allowedMs, m.untilMs)
				}
			}
		})
	}
}

// stillAllowed ends a membership that no grant covers any more.
func (rs *rights) stillAllowed(m *membership, networkMs int64) bool {
	if m.untilMs > networkMs {
		return true
	}
	m.untilMs = m.peer.Rights.ReadUntil(m.topic.name)
	problem := m.peer.Rights.CheckRead(m.topic.name, networkMs)
	if problem != nil {
		rs.Effects.Send(m.peer.link, &wire.Joined{Channel: m.topic.name, Problem: problem})
		rs.note(m.peer.Arrival, "subscribe", m.topic.name, problem)
		rs.channels.leave(m)
	}
	return problem == nil
}

func (rs *rights) checkJoin(now time.Duration, peer *member, channel string) *wire.Problem {
	if err := chain.CheckChannel(channel); err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if peer.joined.Len() >= wire.MaxChannels {
		return wire.Problemf(wire.Code_CODE_INVALID, "a peer can join %d channels", wire.MaxChannels)
	}
	return peer.Rights.CheckRead(channel, rs.Feeds.NetworkMs(now))
}
