package access

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A revocation is confirmed once a quorum of every shard has saved it, since no message is saved without one of
// those two, and bans go ahead of all else on every link between bridges. No shard is excused, since no error shows that
// a bridge is not running. One that a revocation has missed still gets it before it starts, if Most have saved it.

// Bridges is a set of them, by name.
type Bridges map[string]bool

func (b Bridges) in(shard netmap.Shard) int {
	return len(slices.DeleteFunc(shard.Seats[:], func(name string) bool { return !b[name] }))
}

// Quorum reports whether they hold most of a shard's seats.
func (b Bridges) Quorum(shard netmap.Shard) bool { return b.in(shard) > netmap.Seats/2 }

// Most reports whether they are over half of the seated bridges, or half with the first seat of shard 0 among
// them. Any two such sets share a bridge.
func (b Bridges) Most(m *netmap.Map) bool {
	seated, in := Bridges{}, 0
	for _, shard := range m.Shards {
		for _, name := range shard.Seats {
			if !seated[name] && b[name] {
				in++
			}
			seated[name] = true
		}
	}
	return 2*in > len(seated) || 2*in == len(seated) && b[m.Shards[0].Seats[0]]
}

// All reports whether they hold every seat.
func (b Bridges) All(m *netmap.Map) bool {
	return !slices.ContainsFunc(m.Shards, func(shard netmap.Shard) bool { return b.in(shard) < netmap.Seats })
}

// Unreached lists the shards that keep a revocation from being confirmed.
func Unreached(m *netmap.Map, saved Bridges) (shards []uint32) {
	for i, shard := range m.Shards {
		if !saved.Quorum(shard) {
			shards = append(shards, uint32(i))
		}
	}
	return shards
}
