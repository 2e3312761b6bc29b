package operate

import (
	"fmt"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// nearlyFullPercent of the network's places leaves time to raise the cap.
const nearlyFullPercent = 90

const moreRoom = "raise the cap with `shardline network set --shard-peers N`, which says if bridges then need more links"

// fullness returns the places taken in a shard, and the most peers that one of its seats sees locked out.
func (s Survey) fullness(m *netmap.Map, shard uint32) (places, lockedOut int) {
	for _, name := range m.Shards[shard].Seats {
		if seat := s.Of(name).Seat(shard); seat != nil {
			places, lockedOut = max(places, seat.Places), max(lockedOut, seat.LockedOut)
		}
	}
	return places, lockedOut
}

// lockouts does not name a full shard whose newcomers find a place in another.
func (s Survey) lockouts(m *netmap.Map) (faults []string) {
	for shard := range uint32(len(m.Shards)) {
		if _, lockedOut := s.fullness(m, shard); lockedOut > 0 {
			faults = append(faults, fmt.Sprintf("shard %d is full, and at least %d peers are locked out: %s", shard, lockedOut, moreRoom))
		}
	}
	return faults
}

func (s Survey) nearlyFull(m *netmap.Map) (notes []string) {
	taken, all := 0, len(m.Shards)*m.Limits.ShardPeers
	for shard := range uint32(len(m.Shards)) {
		places, _ := s.fullness(m, shard)
		taken += places
	}
	if 100*taken >= nearlyFullPercent*all {
		notes = append(notes, fmt.Sprintf("the network's peers take %d of its %d places: %s", taken, all, moreRoom))
	}
	return notes
}
