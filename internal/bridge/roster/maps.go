package roster

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// mapBytesPerSlot is 16 MiB a second.
	mapBytesPerSlot = 16 << 20 / slotsASecond
	// leastMapBytes is what a write counts as, so a full bridge spreads a small change over a second or two.
	leastMapBytes = 4 << 10
)

// handout is the line of peers that are owed the map. Sent to all at once, a large map would keep
// the beats waiting for seconds. An old map costs a peer time, never a right answer.
type handout struct {
	*surroundings
	directory *directory
	wheel     *wheel

	// awaitingMap may hold peers that have since left.
	awaitingMap []owedMap
	// oldest is the map of the primary that has waited longest.
	oldest *netmap.Map
}

// owedMap is a place in the line. A standby that has failed over has told its version, and has no news made for it yet.
type owedMap struct {
	peer    *member
	news    string
	version uint64
}

// offerMap lines the primaries up for a map that has just replaced old. A standby gets it from its
// own primary. Those who cannot go on with the old map come first.
func (ho *handout) offerMap(old *netmap.Map) {
	if ho.oldest == nil {
		ho.oldest = old
	}
	news := ho.netmap.NewsSince(ho.oldest)
	var pressed, rest []owedMap
	for peer := range ho.wheel.all {
		switch {
		case !peer.primary:
		case ho.hinders(old, peer):
			pressed = append(pressed, owedMap{peer: peer, news: news})
		default:
			rest = append(rest, owedMap{peer: peer, news: news})
		}
	}
	ho.awaitingMap = slices.Concat(pressed, rest)
	ho.sendSome()
}

// hinders reports whether a map has other seats for the peer's shard, another epoch for one of its channels
// or, for a relay, other issuers or retired keys.
func (ho *handout) hinders(old *netmap.Map, peer *member) bool {
	for joined := range peer.joined.All {
		if home := joined.topic.home; old.Shards[home].Epoch != ho.netmap.Shards[home].Epoch {
			return true
		}
	}
	return old.Shards[peer.Shard].Seats != ho.netmap.Shards[peer.Shard].Seats || peer.Address.Port() != 0 && !old.TrustsAs(ho.netmap)
}

// offerMissedMap is for a standby that fails over, whose last primary may not have got round to it with the map.
func (ho *handout) offerMissedMap(peer *member, has *wire.Promote) {
	if !peer.primary && !ho.netmap.Is(has.MapVersion, has.MapDigest) {
		ho.awaitingMap = append(ho.awaitingMap, owedMap{peer: peer, version: has.MapVersion})
	}
}

// sendSome serves one slot's share of the line.
func (ho *handout) sendSome() {
	for sent := 0; sent < mapBytesPerSlot && len(ho.awaitingMap) > 0; ho.awaitingMap = ho.awaitingMap[1:] {
		if owed := ho.awaitingMap[0]; ho.directory.byLink[owed.peer.link] == owed.peer {
			if owed.news == "" {
				owed.news = ho.netmap.NewsAfter(owed.version)
			}
			ho.Effects.Send(owed.peer.link, wire.SignedMap(owed.news))
			sent += max(len(owed.news), leastMapBytes)
		}
		ho.awaitingMap[0] = owedMap{}
	}
	if len(ho.awaitingMap) == 0 {
		ho.oldest = nil
	}
}
