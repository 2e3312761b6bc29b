package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mapBytesPerSlot is 16 MiB a second, so a full bridge of the largest network hands a map out in 15 s.
const mapBytesPerSlot = 16 << 20 / slotsASecond

// handout is the line of peers that are owed the map. Sent to all at once, a large map would keep
// the beats waiting for seconds. An old map costs a peer time, never a right answer.
type handout struct {
	// awaitingMap may hold peers that have since left.
	awaitingMap []*member
}

// offerMap lines the primaries up for a map that has just replaced old. A standby gets it from its
// own primary. Those who cannot go on with the old map come first.
func (r *Roster) offerMap(old *netmap.Map) {
	var pressed, rest []*member
	for slot := range r.slots {
		for peer := range r.slots[slot].All {
			switch {
			case !peer.primary:
			case r.hinders(old, peer):
				pressed = append(pressed, peer)
			default:
				rest = append(rest, peer)
			}
		}
	}
	r.awaitingMap = slices.Concat(pressed, rest)
	r.handOutMap()
}

// hinders reports whether a map has other seats for the peer's shard, another epoch for one of its channels
// or, for a relay, other issuers.
func (r *Roster) hinders(old *netmap.Map, peer *member) bool {
	for joined := range peer.joined.All {
		if home := joined.topic.home; old.Shards[home].Epoch != r.netmap.Shards[home].Epoch {
			return true
		}
	}
	return old.Shards[peer.Shard].Seats != r.netmap.Shards[peer.Shard].Seats || peer.Address.Port() != 0 && !slices.Equal(old.Issuers, r.netmap.Issuers)
}

// failOver promotes a standby, whose last primary may not have got round to it with the map.
func (r *Roster) failOver(now time.Duration, peer *member, mapVersion uint64) {
	if !peer.primary && mapVersion != r.netmap.Version {
		r.awaitingMap = append(r.awaitingMap, peer)
	}
	r.promote(now, peer, true)
}

// handOutMap serves one slot's share of the line.
func (r *Roster) handOutMap() {
	for sent := 0; sent < mapBytesPerSlot && len(r.awaitingMap) > 0; r.awaitingMap = r.awaitingMap[1:] {
		if peer := r.awaitingMap[0]; r.members[peer.link] == peer {
			r.Effects.Send(peer.link, wire.SignedMap(r.netmap.Signed))
			sent += len(r.netmap.Signed)
		}
		r.awaitingMap[0] = nil
	}
}
