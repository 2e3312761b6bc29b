package roster

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mapBytesPerSlot is 16 MiB a second, so a full bridge of the largest network hands a map out in 15 s.
const mapBytesPerSlot = 16 << 20 / slotsASecond

// handout is the line of peers that are owed the map. Sent to all at once, a large map would keep
// the beats waiting for seconds. An old map costs a peer time, never a right answer.
type handout struct {
	*surroundings
	directory *directory
	wheel     *wheel

	// awaitingMap may hold peers that have since left.
	awaitingMap []*member
}

// offerMap lines the primaries up for a map that has just replaced old. A standby gets it from its
// own primary. Those who cannot go on with the old map come first.
func (ho *handout) offerMap(old *netmap.Map) {
	var pressed, rest []*member
	for peer := range ho.wheel.all {
		switch {
		case !peer.primary:
		case ho.hinders(old, peer):
			pressed = append(pressed, peer)
		default:
			rest = append(rest, peer)
		}
	}
	ho.awaitingMap = slices.Concat(pressed, rest)
	ho.sendSome()
}

// hinders reports whether a map has other seats for the peer's shard, another epoch for one of its channels
// or, for a relay, other issuers.
func (ho *handout) hinders(old *netmap.Map, peer *member) bool {
	for joined := range peer.joined.All {
		if home := joined.topic.home; old.Shards[home].Epoch != ho.netmap.Shards[home].Epoch {
			return true
		}
	}
	return old.Shards[peer.Shard].Seats != ho.netmap.Shards[peer.Shard].Seats || peer.Address.Port() != 0 && !slices.Equal(old.Issuers, ho.netmap.Issuers)
}

// offerMissedMap is for a standby that fails over, whose last primary may not have got round to it with the map.
func (ho *handout) offerMissedMap(peer *member, mapVersion uint64) {
	if !peer.primary && mapVersion != ho.netmap.Version {
		ho.awaitingMap = append(ho.awaitingMap, peer)
	}
}

// sendSome serves one slot's share of the line.
func (ho *handout) sendSome() {
	for sent := 0; sent < mapBytesPerSlot && len(ho.awaitingMap) > 0; ho.awaitingMap = ho.awaitingMap[1:] {
		if peer := ho.awaitingMap[0]; ho.directory.byLink[peer.link] == peer {
			ho.Effects.Send(peer.link, wire.SignedMap(ho.netmap.Signed))
			sent += len(ho.netmap.Signed)
		}
		ho.awaitingMap[0] = nil
	}
}
