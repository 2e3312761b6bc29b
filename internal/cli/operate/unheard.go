package operate

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// unheardBy returns the bridges that may have acknowledged posts which the draft's force of a shard has no way to keep.
// A later copy that the operator is shown, and passes over, is not among them: that is how a shard is set back on purpose.
func (s Survey) unheardBy(draft, before *netmap.Map, number uint32) (unheard netmap.Unheard) {
	was, holders := before.Shards[number], s.Holders(before, number)
	unseated := slices.DeleteFunc(slices.Clone(draft.Bridges), func(b netmap.Bridge) bool { return draft.HasSeat(b.Name, number) })
	for _, b := range unseated {
		held, _ := s.copyAt(b.Name, number)
		silentHolder := s.Of(b.Name).Status == nil && (before.HasSeat(b.Name, number) || slices.Contains(holders[:], b.Name))
		if was.Contested && (silentHolder || held.Index > 0) {
			unheard = unheard.With(b.Key, was.Forced)
		} else if silentHolder {
			unheard = unheard.With(b.Key, draft.Version)
		}
	}
	// Those that an earlier force has missed may not have handed everything in yet.
	for _, b := range unseated {
		if held, _ := s.copyAt(b.Name, number); was.Unheard.Has(b.Key) && (s.Of(b.Name).Status == nil || held.Index > 0) {
			unheard = unheard.With(b.Key, was.Unheard.Since)
		}
	}
	return unheard
}

// owedShards lists those to which a bridge that answers may still have posts to hand in.
func (s Survey) owedShards(m *netmap.Map, b netmap.Bridge) (owed []uint32) {
	status := s.Of(b.Name).Status
	for number := range uint32(len(m.Shards)) {
		shard := &m.Shards[number]
		if status == nil || !shard.Unheard.Has(b.Key) || status.HandedIn[number] == shard.Epoch {
			continue
		}
		if held, known := s.copyAt(b.Name, number); !known || held.Index > 0 && held.Epoch < shard.Epoch {
			owed = append(owed, number)
		}
	}
	return owed
}

// checkHandedIn keeps such a bridge in the map, since a retired key never returns.
func (s Survey) checkHandedIn(m, draft *netmap.Map) error {
	for _, b := range m.Bridges {
		if owed := s.owedShards(m, b); len(owed) > 0 && draft.Named(b.Name) == nil {
			return fmt.Errorf("nothing was changed: %s has yet to hand in the posts that a force left behind in shard %d: "+
				"wait, upgrade any bridge that is older than 0.8.2, or stop it to give them up", b.Name, owed[0])
		}
	}
	return nil
}

// rivalToUnseat returns the one that may have most posts, since only a rival without a seat keeps its copy and hands them in.
func (s Survey) rivalToUnseat(number uint32, rivals []string) string {
	if silent := slices.IndexFunc(rivals, func(name string) bool { return s.Of(name).Status == nil }); silent >= 0 {
		return rivals[silent]
	}
	return slices.MaxFunc(rivals, func(a, b string) int {
		one, _ := s.copyAt(a, number)
		other, _ := s.copyAt(b, number)
		return endOf(one).Compare(endOf(other))
	})
}
