package feed

import (
	"hash/crc32"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// detour moves each late feed whose source does not answer to a seat that does, without waiting for that
// seat's word. In an election no seat has one to give. What the new leader commits then comes at once, and
// not three round trips later. hears is as in Route.
func (r *Reader) detour(now time.Duration, hears func(seat string) bool) {
	for shard := range r.homes {
		h := &r.homes[shard]
		// One such move is all that a fault needs, so a bridge that is slow itself does not go on moving.
		if h.clock == 0 || h.freshAt < h.since || !r.late(now, h) || h.source != "" && hears(h.source) {
			continue
		}
		// Bridges begin at different seats, so that both of the others get a share.
		seats, first := r.netmap.Shards[shard].Seats, int(crc32.ChecksumIEEE([]byte(r.name))%netmap.Seats)
		for i := range seats {
			if seat := seats[(first+i)%netmap.Seats]; hears(seat) {
				r.move(now, h, seat)
				h.detoured = true
				break
			}
		}
	}
}
