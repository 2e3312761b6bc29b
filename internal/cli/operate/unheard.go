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
	forced := draft.Shards[number]
	unseated := slices.DeleteFunc(slices.Clone(draft.Bridges), func(b netmap.Bridge) bool { return draft.HasSeat(b.Name, number) })
	for _, b := range unseated {
		held, _ := s.copyAt(b.Name, number)
		silentHolder := s.Of(b.Name).Status == nil && (before.HasSeat(b.Name, number) || slices.Contains(holders[:], b.Name))
		if was.Contested && (silentHolder || held.Index > 0) {
			unheard = unheard.With(b.Key, was.Forced).Spanning(0, forced.Epoch)
		} else if silentHolder {
			unheard = unheard.With(b.Key, draft.Version).Spanning(was.Epoch-min(forced.Unbegun, was.Epoch), forced.Epoch)
		}
	}
	unheard.Restored = s.lastRestore(number, was)
	// Those that an earlier force has missed may not have handed everything in yet, even if this one seats them.
	for _, b := range draft.Bridges {
		held, _ := s.copyAt(b.Name, number)
		if held.Epoch == was.Epoch && !was.Contested && slices.Contains(s.LaterCopies(number, forced.Survivor), b.Name) {
			continue // It would hand in the very copy that the operator gives up.
		}
		mayKeepCopy := s.Of(b.Name).Status == nil || held.Index > 0 && !draft.HasSeat(b.Name, number)
		if was.Unheard.Has(b.Key) && (mayKeepCopy || s.owes(before, b, number)) {
			until := was.Unheard.Until
			if mayKeepCopy && unheard.Restored < was.Unheard.Restored {
				until = was.Epoch // The restore that emptied the span never began.
			}
			unheard = unheard.With(b.Key, was.Unheard.Since).Spanning(was.Unheard.From, until)
		}
	}
	for _, b := range draft.Bridges {
		if was.Unheard.Has(b.Key) && !was.Contested {
			unheard = unheard.WithFloor(b.Key, was.Unheard.FloorOf(b.Key))
		}
	}
	if held, known := s.copyAt(forced.Survivor, number); known && (held.Restored || held.Index == 0) {
		unheard.Restored = forced.Epoch
	}
	cannotJudge := func(answer Report) bool { return answer.Status != nil && !answer.Status.JudgesRepeats }
	if unheard.Restored == forced.Epoch || slices.ContainsFunc(s, cannotJudge) {
		// Senders then repeat nothing, and only the bridges hand posts in.
		unheard.Until = unheard.From
	}
	return unheard
}

// lastRestore returns the last epoch that may have begun from a backup or from nothing. A restore that was cut short
// has taken the place of the one before it in the map, so the last epoch that ran stands in for that.
func (s Survey) lastRestore(number uint32, shard netmap.Shard) uint32 {
	if shard.Begun() || shard.Contested {
		return shard.Unheard.Restored
	}
	return min(shard.Unheard.Restored, s.latestEpoch(number))
}

// owes reports whether a bridge that answers may still have posts to hand in to a shard.
func (s Survey) owes(m *netmap.Map, b netmap.Bridge, number uint32) bool {
	status, shard := s.Of(b.Name).Status, &m.Shards[number]
	if status == nil || !shard.Unheard.Has(b.Key) {
		return false
	} else if epoch, told := status.HandedIn[number]; told {
		return epoch != shard.Epoch
	}
	held, known := s.copyAt(b.Name, number)
	return !known || held.Index > 0 && held.Epoch < shard.Epoch
}

func (s Survey) owedShards(m *netmap.Map, b netmap.Bridge) (owed []uint32) {
	for number := range uint32(len(m.Shards)) {
		if s.owes(m, b, number) {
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
