package placement

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Move is a Step by the bridges' names.
type Move struct {
	Shard    uint32
	From, To string
}

// Next returns the move that an operator's rebalancing should make now, given a map with the real holders. The seats
// of bridges that are down come first, then two seats in one zone, and then uneven loads. No seat counts as pinned.
// None goes to a bridge that keeps an old copy of its shard.
func Next(m *netmap.Map, up func(name string) bool, keeps func(name string, shard uint32) bool) (Move, bool) {
	f := FleetOf(m)
	for i, bridge := range m.Bridges {
		if up(bridge.Name) {
			f.Bridges[i].Standing, f.Bridges[i].RoomBytes = Steady, math.MaxUint64
		}
		for shard := range f.Shards {
			if keeps(bridge.Name, uint32(shard)) {
				f.Shards[shard].Barred = append(f.Shards[shard].Barred, i)
			}
		}
	}
	down := func(bridge int) bool { return f.Bridges[bridge].Standing == Unfit }
	for i := range f.Shards {
		shard := &f.Shards[i]
		if running := slices.DeleteFunc(slices.Clone(shard.Members[:]), down); len(running) > netmap.Seats/2 {
			shard.Leader, shard.Lost = running[0], slices.IndexFunc(shard.Members[:], down)
			for seat := range shard.Members {
				shard.Movable[seat], shard.Pinned[seat] = shard.Lost == Nobody, false
			}
		}
	}
	steps := f.Plan(nil, true).Steps
	if len(steps) == 0 {
		return Move{}, false
	}
	step := steps[0]
	return Move{uint32(step.Shard), m.Shards[step.Shard].Seats[step.Seat], m.Bridges[step.To].Name}, true
}
