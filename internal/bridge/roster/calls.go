package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// These are the driver's calls that concern a single part.

// Admit welcomes a peer, or closes its link with the reason.
func (r *Roster) Admit(now time.Duration, link wire.LinkID, arrival Arrival, primary bool) {
	r.admission.admit(now, link, arrival, primary)
}

// Drain sends the peers away over the next second, and admits no more.
func (r *Roster) Drain() { r.directory.draining = true }

// SetCutOff has a gateway that hears no bridge ask its peers to look for a server that does better.
func (r *Roster) SetCutOff(cutOff bool) { r.directory.cutOff = cutOff }

// Peers returns how many have this bridge as their primary.
func (r *Roster) Peers() (peers int) { return r.headcounts.peers() }

// Audience returns how many of the bridge's peers count as a channel's members.
func (r *Roster) Audience(channel string) int {
	if t := r.channels.topics.Get(channel); t != nil {
		return t.audience
	}
	return 0
}

// SetIssuers ends the grants of all other issuers. It comes ahead of the map that lists them.
func (r *Roster) SetIssuers(issuers []identity.Key) { r.rights.setIssuers(issuers) }

// Ban voids grants at once, and returns the bans that were new.
func (r *Roster) Ban(now time.Duration, bans []*wire.Ban) []*wire.Ban {
	return r.rights.ban(now, bans, r.rights.noteHeard)
}

// RecallBans is Ban for a bridge that is starting, to which even the oldest bans are new.
func (r *Roster) RecallBans(now time.Duration, bans []*wire.Ban) []*wire.Ban {
	return r.rights.ban(now, bans, r.rights.noteRecalled)
}

// CalledBack says whether a peer could be dialled.
func (r *Roster) CalledBack(now time.Duration, link wire.LinkID, reachable bool) {
	r.topology.calledBack(now, link, reachable)
}

// Members returns how many peers of a shard have this bridge as their primary, and how many places
// are taken on all seats.
func (r *Roster) Members(now time.Duration, shard uint32) (own, total int) {
	return r.headcounts.places(now, shard)
}

// Census takes another seat's count.
func (r *Roster) Census(now time.Duration, bridge string, census *wire.Census) {
	r.census.take(now, bridge, census)
}

// BridgeDown reports the end of another bridge's link. If it has died, its members are about to dial
// the other seats, and must not find their places taken by its last count.
func (r *Roster) BridgeDown(bridge string) { r.census.bridgeDown(bridge) }

// Undo starts a channel afresh, since its home has lost some of it. The next beats tell its members.
func (r *Roster) Undo(channel string) { r.channels.undo(channel) }

// Fullness reports on one of the bridge's shards.
func (r *Roster) Fullness(now time.Duration, shard uint32) Fullness {
	return r.admission.fullness(now, shard)
}

// Recall returns a channel's records from after+1 to through, if they are in memory and on the chain
// that ends in a head which the home has named. The chain hashes tie all that is held to that head.
func (r *Roster) Recall(channel string, epoch uint32, head chain.ID, after, through uint64) (runs []chain.Run) {
	return r.channels.recall(channel, epoch, head, after, through)
}

// Rights returns what the peer on a link may do, and whether the link is a peer's at all.
func (r *Roster) Rights(now time.Duration, link wire.LinkID) (access.Rights, bool) {
	r.rights.reviewDispute(now)
	if peer := r.directory.byLink[link]; peer != nil {
		return peer.Rights, true
	}
	return access.Rights{}, false
}

// InForce returns rights less what is revoked or rests on a dropped issuer, and what to tell the peer of that.
// A grant is checked outside the lock, so all rights pass through here when they are taken in or used.
func (r *Roster) InForce(rights access.Rights) (access.Rights, []*wire.Rejected) {
	return r.rights.inForce(rights)
}

// Grant widens a peer's rights.
func (r *Roster) Grant(now time.Duration, link wire.LinkID, grant *access.Grant) error {
	return r.rights.grant(now, link, grant)
}

// Reject tells a peer that one of its grants is not honoured, and has later denials say why.
func (r *Roster) Reject(link wire.LinkID, rejected *wire.Rejected) { r.rights.reject(link, rejected) }

// LinkDown forgets a peer, if the link was one's.
func (r *Roster) LinkDown(link wire.LinkID) { r.admission.forget(link) }

// Passing must be called before a peer's attempt goes to a home.
func (r *Roster) Passing(link wire.LinkID, attempt uint64) {
	if peer := r.directory.byLink[link]; peer != nil {
		peer.passed = max(peer.passed, attempt)
	}
}

// Links returns the number of peers attached, standbys included.
func (r *Roster) Links() int { return len(r.directory.byLink) }

// Subscribers returns how many of the bridge's peers have joined a channel.
func (r *Roster) Subscribers(channel string) int {
	if t := r.channels.topics.Get(channel); t != nil {
		return t.members
	}
	return 0
}

// Deliver takes a run from the channel's feed. It follows the last one, or else is a jump. A held one
// waits for the tick.
func (r *Roster) Deliver(now time.Duration, channel string, run chain.Run, held bool, waited time.Duration) {
	r.fanout.deliver(now, channel, run, held, waited)
}

// SetRoom says where to look up how full the bridge's machine is. Without it, there is always room.
func (r *Roster) SetRoom(room Room) { r.strain.room = room }
