package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge's peers are those of shards, and the map says which three bridges share each. A gateway has groups in their
// place. It serves all its peers in its own, and is a partner in others', where it only keeps standbys (journal/gateways.md).
// This file is all that the census knows of the difference.

// OwnGroup is the shard of all a gateway's peers. Any other group has its owner's id for a number.
const OwnGroup = 0

// Group is a gateway and then its partners, of which any may be nil.
type Group [netmap.Seats]*wire.Gateway

func (s *surroundings) group(number uint32) Group {
	if number == OwnGroup {
		return s.groups[0]
	}
	for _, group := range s.groups[1:] {
		if group[0].Id == number {
			return group
		}
	}
	return Group{}
}

// ownShards returns those in which the server has a seat.
func (s *surroundings) ownShards() []uint32 {
	if s.groups == nil {
		return s.netmap.ShardsOf(s.Name)
	}
	numbers := []uint32{OwnGroup}
	for _, group := range s.groups[1:] {
		numbers = append(numbers, group[0].Id)
	}
	return numbers
}

// seatsOf has "" for a partner that a group lacks.
func (s *surroundings) seatsOf(shard uint32) (names []string) {
	if s.groups == nil {
		return s.netmap.Shards[shard].Seats[:]
	}
	for _, gateway := range s.group(shard) {
		names = append(names, gateway.GetName())
	}
	return names
}

func (s *surroundings) signerOf(shard uint32, seat int) uint32 {
	if s.groups != nil {
		return s.group(shard)[seat].GetId()
	}
	if bridge := s.netmap.Named(s.netmap.Shards[shard].Seats[seat]); bridge != nil {
		return bridge.Key.Signer()
	}
	return 0
}

// findingOn is how a shard has judged one of its seats. Nobody judges gateways.
func (s *surroundings) findingOn(server string, shard uint32) wire.Finding {
	if s.groups != nil {
		return wire.Finding_FINDING_SOUND
	}
	return s.Feeds.Verdict(shard).Of(server)
}

// standsByIn returns the shard whose census speaks of a standby's primary.
func (s *surroundings) standsByIn(peer *member) uint32 {
	if s.groups != nil && s.group(peer.Primary)[0] != nil {
		return peer.Primary
	}
	return peer.Shard
}

// servedIn returns the shard that a standby of some shard is in once it has been promoted.
func (s *surroundings) servedIn(shard uint32) uint32 {
	if s.groups != nil {
		return OwnGroup
	}
	return shard
}

// nameOfShard returns a shard's number in a Census.
func (s *surroundings) nameOfShard(shard uint32) uint32 {
	if s.groups != nil {
		return s.group(shard)[0].Id
	}
	return shard
}

// shardNamed is the reverse of nameOfShard.
func (s *surroundings) shardNamed(name uint32) uint32 {
	if s.groups != nil && name == s.groups[0][0].Id {
		return OwnGroup
	}
	return name
}

// Partners returns the frame that names a gateway's.
func (s *surroundings) Partners() *wire.Partners {
	partners := &wire.Partners{}
	for _, gateway := range s.groups[0][1:] {
		if gateway != nil {
			partners.Gateways = append(partners.Gateways, gateway.Public())
		}
	}
	return partners
}

func (s *surroundings) tellPartners(link wire.LinkID) {
	if s.groups != nil {
		s.Effects.Send(link, s.Partners())
	}
}

// SetGroups takes a gateway's own group, and then those in which it is a partner.
func (r *Roster) SetGroups(groups []Group) {
	sameIDs := func(a, b *wire.Gateway) bool { return a.GetId() == b.GetId() }
	samePartners, before := slices.EqualFunc(r.groups[0][:], groups[0][:], sameIDs), map[uint32]Group{}
	for _, number := range r.ownShards() {
		before[number] = r.group(number)
	}
	r.groups = groups
	for number, was := range before {
		is := r.group(number)
		for seat := range was {
			if !sameIDs(was[seat], is[seat]) {
				r.headcounts.of(number).others[seat] = report{}
			}
		}
		if is[0] == nil {
			delete(r.headcounts.byShard, number)
		}
	}
	if samePartners {
		return
	}
	partners := r.Partners()
	for peer := range r.wheel.all {
		if peer.primary {
			r.Effects.Send(peer.link, partners)
		}
	}
}

// PlacesByUser returns how many of each user's devices have a gateway as their primary. The caller must not change it.
func (r *Roster) PlacesByUser() map[string]int { return r.headcounts.of(OwnGroup).byUser }

// ShedPlaces sends some of a user's devices away from a gateway.
func (r *Roster) ShedPlaces(user string, places int) {
	r.shed(user, places, func(*member) bool { return true })
}

// ShedSilent is ShedPlaces for links that have missed a ping, as those do that a device has left by moving.
func (r *Roster) ShedSilent(now time.Duration, user string, places int) {
	r.shed(user, places, func(peer *member) bool { return !peer.answering(now) })
}

func (r *Roster) shed(user string, places int, may func(*member) bool) {
	held := slices.DeleteFunc(slices.Clone(r.admission.attendance.byUser[user]), func(peer *member) bool { return !peer.primary || !may(peer) })
	for _, peer := range held[:min(max(places, 0), len(held))] {
		r.admission.dismiss(peer, errUserFull())
	}
}

func errUserFull() *wire.Problem {
	return wire.Problemf(wire.Code_CODE_SHARD_FULL, "the user has all the places at gateways that one user may have").WithRetry(fullWait)
}
