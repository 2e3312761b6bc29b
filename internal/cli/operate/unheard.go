package operate

import (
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
