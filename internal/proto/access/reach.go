package access

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A revocation is confirmed once a quorum of every shard has saved it, since no message is saved without one of
// those two, and bans go ahead of all else on every link between bridges. A shard whose other bridges are provably
// not running is excused if half of all seated bridges have saved it, since a bridge that starts asks over half.

// Bridges is a set of them, by name.
type Bridges map[string]bool

func (b Bridges) in(shard netmap.Shard) int {
	return len(slices.DeleteFunc(shard.Seats[:], func(name string) bool { return !b[name] }))
}

// Quorum reports whether they hold most of a shard's seats.
func (b Bridges) Quorum(shard netmap.Shard) bool { return b.in(shard) > netmap.Seats/2 }

// lead is how many more of the seated bridges are in the set than outside it.
func (b Bridges) lead(m *netmap.Map) (lead int) {
	seen := Bridges{}
	for _, shard := range m.Shards {
		for _, name := range shard.Seats {
			if !seen[name] && b[name] {
				lead++
			} else if !seen[name] {
				lead--
			}
			seen[name] = true
		}
	}
	return lead
}

// Half reports whether they are at least half of the seated bridges.
func (b Bridges) Half(m *netmap.Map) bool { return b.lead(m) >= 0 }

// Most reports whether they are over half of the seated bridges.
func (b Bridges) Most(m *netmap.Map) bool { return b.lead(m) > 0 }

// Unreached lists the shards that keep a revocation from being confirmed. The stopped bridges have been
// found not to run at a time when Half had saved it.
func Unreached(m *netmap.Map, saved, stopped Bridges) (shards []uint32) {
	for i, shard := range m.Shards {
		if !saved.Quorum(shard) && slices.ContainsFunc(shard.Seats[:], func(name string) bool { return !saved[name] && !stopped[name] }) {
			shards = append(shards, uint32(i))
		}
	}
	return shards
}
