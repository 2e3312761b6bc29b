// Package placement chooses which bridge should get a seat, and which should lead. Its answers depend only on what it
// is given, so bridges that know the same agree without a word.
package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Nobody stands in for a bridge's or a seat's index where there is none.
const Nobody = -1

// Standing is how far a bridge is trusted with more seats.
type Standing int

// The standings, worst first.
const (
	// Unfit bridges get no seats.
	Unfit Standing = iota
	// Fit ones get only those that are vacant or on a full disk.
	Fit
	// Steady ones get any.
	Steady
)

// Fleet is the bridges and their seats. Bridges are known by their places in the map.
type Fleet struct {
	Bridges []Bridge
	Shards  []Shard
	Limits  netmap.Limits
}

// Bridge is a candidate for seats.
type Bridge struct {
	Zone      string
	Standing  Standing
	RoomBytes uint64
	// IdleBytes is what it has of each shard in which it runs no seat.
	IdleBytes map[uint32]uint64
	// PeerLinks is how many peers its host can hold, or 0 if that is unknown.
	PeerLinks int
	// Web is set if browsers can reach it.
	Web bool
	// Full is set if it must give up a seat.
	Full bool
}

// Shard is where a shard's seats are.
type Shard struct {
	// Members hold the seats, or are away from them.
	Members [netmap.Seats]int
	// Lost is a seat that needs a new holder, or Nobody.
	Lost int
	// Movable seats are held, and the other two holders are cleared. One on a full disk may never be cleared itself.
	Movable [netmap.Seats]bool
	// Pinned seats are where an operator has put them.
	Pinned [netmap.Seats]bool
	// Leader would send the copy. If it is Nobody, no seat can move.
	Leader int
	Bytes  uint64
	// Barred are the bridges to which a copy has lately failed, and those that keep one which a seat would overwrite.
	Barred []int
}

func (s Shard) whole() bool { return !slices.Contains(s.Movable[:], false) }

// FleetOf returns a map's seats, with every bridge unfit and no shard led.
func FleetOf(m *netmap.Map) Fleet {
	f := Fleet{Bridges: make([]Bridge, len(m.Bridges)), Shards: make([]Shard, len(m.Shards)), Limits: m.Limits}
	places := make(map[string]int, len(m.Bridges))
	for i, bridge := range m.Bridges {
		f.Bridges[i], places[bridge.Name] = Bridge{Zone: bridge.Zone, Web: bridge.Web != ""}, i
	}
	for i, shard := range m.Shards {
		f.Shards[i] = Shard{Lost: Nobody, Leader: Nobody}
		listed := shard.Listed()
		for seat, name := range shard.Seats {
			at := slices.Index(listed[:], name)
			f.Shards[i].Members[seat], f.Shards[i].Pinned[seat] = places[name], at >= 0 && shard.Left[at] != ""
		}
	}
	return f
}

// seatsOf lists each bridge's shards.
func (f Fleet) seatsOf() [][]int {
	seats := make([][]int, len(f.Bridges))
	for number, shard := range f.Shards {
		for _, bridge := range shard.Members {
			seats[bridge] = append(seats[bridge], number)
		}
	}
	return seats
}

// clashes counts the shard's other seats that are in the zone of a bridge, were that to hold a seat.
func (f Fleet) clashes(shard, seat, bridge int) (count int) {
	zone := f.Bridges[bridge].Zone
	for other, member := range f.Shards[shard].Members {
		if other != seat && zone != "" && f.Bridges[member].Zone == zone {
			count++
		}
	}
	return count
}
