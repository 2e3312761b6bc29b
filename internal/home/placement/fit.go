package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// webSeats is how many of a shard's bridges need a URL for its browsers to outlast one fault.
const webSeats = netmap.Seats - 1

// webLack counts the seats with a URL that a shard would lack, were a bridge to hold a seat.
func (f Fleet) webLack(shard, seat, bridge int) int {
	members, lack := f.Shards[shard].Members, webSeats
	members[seat] = bridge
	for _, member := range members {
		if f.Bridges[member].Web {
			lack--
		}
	}
	return max(lack, 0)
}

// webGain is 1 if a move gives a shard its second seat with a URL, and -1 if it takes its second or its only one.
// A first one is a gain only if no shard has any, since browsers do not join a shard that has none.
func (f Fleet) webGain(shard, seat, bridge int) int {
	lack := f.webLack(shard, seat, f.Shards[shard].Members[seat])
	if lack == webSeats && (!f.Bridges[bridge].Web || !f.ShutsBrowsersOut()) {
		return 0
	}
	return lack - f.webLack(shard, seat, bridge)
}

// StrandsBrowsers reports whether browsers can join a shard, and reach it at one bridge only.
func (f Fleet) StrandsBrowsers(shard int) bool {
	return f.webLack(shard, 0, f.Shards[shard].Members[0]) == webSeats-1
}

// ShutsBrowsersOut reports whether some bridges have a URL, and none of them holds a seat.
func (f Fleet) ShutsBrowsersOut() bool {
	for number, shard := range f.Shards {
		if f.webLack(number, 0, shard.Members[0]) < webSeats {
			return false
		}
	}
	return slices.ContainsFunc(f.Bridges, func(b Bridge) bool { return b.Web })
}

// links returns how many peers a bridge can hold.
func (f Fleet) links(bridge int) int {
	return min(cmp.Or(f.Bridges[bridge].PeerLinks, f.Limits.BridgeLinks), f.Limits.BridgeLinks)
}

// hasDisk leaves the shard a quarter more to grow into. Tidying leaves far more, so that it never fills a disk.
// A refill builds on the bridge's idle copy of the shard, or replaces it, so that counts as room.
func (f Fleet) hasDisk(shard, bridge int, least Standing) bool {
	needed := f.Shards[shard].Bytes / 4 * 5
	if least == Steady {
		needed = f.Shards[shard].Bytes * 3
	}
	return f.Bridges[bridge].RoomBytes+f.Bridges[bridge].IdleBytes[uint32(shard)] > needed
}
