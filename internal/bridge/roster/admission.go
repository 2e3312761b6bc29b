package roster

import (
	"net/netip"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	standbyWait = 30 * time.Second
	// shedChoices is how many standbys are looked at for one to shed.
	shedChoices = 32
)

// Arrival is a peer whose Hello the driver has checked.
type Arrival struct {
	Key    identity.Key
	Shard  uint32
	Rights access.Rights
	// Address is where its connection came from, with the port that it listens on, or 0.
	Address netip.AddrPort
	// Returning is whether it showed a pass for the shard.
	Returning bool
	// Urgent is set on a standby that the peer is likely to promote at once.
	Urgent bool
	// Primary is the signer of a standby's primary.
	Primary uint32
	// DrawnBy is the channel for whose sake a newcomer chose the shard, if any.
	DrawnBy string
	// MaxLinks, if set, is all that the bridge's open files allow, where the map would allow more.
	MaxLinks int
	// UserPlaces, if set, is how many places its user may hold in the shard.
	UserPlaces int

	// user outlasts the rights that named it.
	user string
}

func (r *Roster) checkSeat(shard uint32) *wire.Problem {
	if !r.netmap.HasSeat(r.Name, shard) {
		return wire.Problemf(wire.Code_CODE_WRONG_SHARD, "%s has no seat in shard %d", r.Name, shard)
	}
	if r.draining {
		return wire.Problemf(wire.Code_CODE_DRAINING, "%s is shutting down", r.Name)
	}
	return nil
}

// Admit welcomes a peer, or closes its link with the reason.
func (r *Roster) Admit(now time.Duration, link wire.LinkID, arrival Arrival, primary bool) {
	r.Clocks.Note(arrival.Rights.IssuedMs(), r.Feeds.NetworkMs(now))
	problem := r.checkSeat(arrival.Shard)
	if older := r.byKey[arrival.Key]; problem == nil && older != nil {
		r.dismiss(older, wire.Problemf(wire.Code_CODE_KEY_IN_USE, "another device has connected with the same key: give each its own").WithRetry(time.Second))
	}
	if problem == nil {
		problem = r.makeLinkRoom(primary || arrival.Urgent, arrival.MaxLinks)
	}
	if problem != nil {
		if primary && problem.Code == wire.Code_CODE_OVERLOADED {
			r.note(arrival, "connect", "", problem)
		}
		r.Effects.Close(link, problem)
		return
	}
	arrival.user = arrival.Rights.User
	peer := &member{link: link, Arrival: arrival, heard: now}
	r.schedule(peer, (r.Rand.IntN(beatSlots)+beatSlots-1-r.slot)%beatSlots+1)
	r.members[link], r.byKey[peer.Key] = peer, peer
	r.standbys.Put(peer, peer)
	if primary {
		r.promote(now, peer, false)
	} else {
		r.count(peer.Shard).standbys++
		r.Effects.Send(link, &wire.Welcome{TimeMs: r.Feeds.NetworkMs(now), User: peer.Rights.User})
	}
}

// makeLinkRoom sheds a standby if a needed link does not fit, or says why there is no room.
func (r *Roster) makeLinkRoom(needed bool, maxLinks int) *wire.Problem {
	limits := r.netmap.Limits
	if maxLinks > 0 {
		limits.BridgeLinks = min(limits.BridgeLinks, maxLinks)
	}
	limit := limits.BridgeLinks
	if !needed {
		limit = limits.SpareLinks()
	}
	if len(r.members) < limit {
		return nil
	}
	problem := wire.Problemf(wire.Code_CODE_OVERLOADED, "%s has no room for more links", r.Name)
	if !needed {
		return problem.WithRetry(standbyWait)
	}
	// A peer that doubts its primary pings its standby, so the quietest is the least likely to be missed.
	var quietest *member
	for i, standbys := 0, r.standbys.Values(); i < shedChoices && len(standbys) > 0; i++ {
		if other := standbys[r.Rand.IntN(len(standbys))]; !r.aboutToMove(other) && (quietest == nil || other.heard < quietest.heard) {
			quietest = other
		}
	}
	if quietest == nil {
		// The peer has another seat to try, so it need not wait.
		return problem.WithRetry(0)
	}
	// Its Promote may be on the way, and the peer would then be without a primary for the whole wait.
	r.dismiss(quietest, problem.WithRetry(0))
	return nil
}

func (r *Roster) promote(now time.Duration, peer *member, failedOver bool) {
	if peer.primary {
		return
	}
	if problem := r.makeRoom(now, peer, failedOver); problem != nil {
		r.dismiss(peer, problem)
		return
	}
	peer.primary = true
	r.standbys.Delete(peer)
	r.countIn(now, peer)
	peer.held = r.mustHold(peer.Shard)
	welcome := &wire.Welcome{TimeMs: r.Feeds.NetworkMs(now), User: peer.Rights.User, Pass: r.Notary.Ticket("", peer.Shard, peer.Key, 0)}
	if now < windowAge {
		// The driver's clock began with the bridge. Later, a peer's own join shuts out all that is older.
		welcome.StartedMs = r.Feeds.NetworkMs(0)
	}
	r.Effects.Send(peer.link, welcome)
	r.bookSettling(now, peer, failedOver)
	r.callBack(now, peer)
}

// Drain sends the peers away over the next second, and admits no more.
func (r *Roster) Drain() { r.draining = true }
