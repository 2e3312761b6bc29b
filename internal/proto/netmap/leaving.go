package netmap

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// IsLeaving reports whether an operator has begun to replace a bridge.
func (m *Map) IsLeaving(bridge identity.Key) bool { return slices.Contains(m.Leaving, bridge) }

// SetLeaving edits a draft, and leaves alone the map that it was copied from.
func (m *Map) SetLeaving(bridge identity.Key, leaving bool) {
	m.Leaving = slices.DeleteFunc(slices.Clone(m.Leaving), func(key identity.Key) bool { return key == bridge })
	if leaving {
		m.Leaving = append(m.Leaving, bridge)
	}
	m.Successors = maps.Collect(maps.All(m.Successors))
	delete(m.Successors, bridge)
}

// SetSuccessor marks a bridge as leaving, and says which has been given its seats.
func (m *Map) SetSuccessor(bridge, successor identity.Key) {
	m.SetLeaving(bridge, true)
	m.Successors[bridge] = successor
}

// Reseat puts a bridge in a seat, which is then no longer placed by hand. A bridge that it was taken from stays relieved.
func (s *Shard) Reseat(m *Map, seat int, name string) {
	if left := m.Named(s.Left[seat]); left != nil && !slices.Contains(s.Seats[:], left.Name) {
		s.LeftEarlier.set(left.Key, true)
	}
	s.Seats[seat], s.Left[seat] = name, ""
}

// Relieved names the bridges from which an operator has taken a seat by hand, without giving them another of that shard.
func (m *Map) Relieved() map[string]bool {
	names := map[string]bool{}
	for _, shard := range m.Shards {
		if !shard.MovedByHand() {
			continue
		}
		listed := shard.Listed()
		for _, bridge := range m.Bridges {
			if left := slices.Contains(shard.Left[:], bridge.Name) || shard.LeftEarlier.has(bridge.Key); left && !slices.Contains(listed[:], bridge.Name) {
				names[bridge.Name] = true
			}
		}
	}
	return names
}

// MovedByHand reports whether the shard has a record of such a move.
func (s Shard) MovedByHand() bool { return s.Left != [Seats]string{} || s.LeftEarlier != "" }
