package netmap

import (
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
}

// Relieved names the bridges from which an operator has taken a seat by hand, without giving them another of that shard.
func (m *Map) Relieved() map[string]bool {
	names := map[string]bool{}
	for _, shard := range m.Shards {
		listed := shard.Listed()
		for _, name := range shard.Left {
			if name != "" && !slices.Contains(listed[:], name) {
				names[name] = true
			}
		}
	}
	return names
}
