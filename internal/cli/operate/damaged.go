package operate

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// DamagedSources names the bridges whose damaged-N folders may have posts that a force's survivor lacks.
// It names none if the operator passes over a better copy, since that is how a shard is set back on purpose.
func (s Survey) DamagedSources(before *netmap.Map, number uint32, forced netmap.Shard) (names []string) {
	lost, holders := s.lossFrom(number, forced.Survivor), s.Holders(before, number)
	if before.Shards[number].Contested || s.setsBack(number, forced.Survivor) {
		return nil
	}
	for _, report := range s {
		held, known := s.copyAt(report.Name, number)
		if !known || !slices.Contains(slices.Concat(holders[:], before.Shards[number].Seats[:], forced.Seats[:]), report.Name) {
			continue
		}
		// The survivor's check makes such a folder of an unfinished refill.
		hasFolder := report.Status.Damaged || report.Name == forced.Survivor && held.Index == 0
		if hasFolder && (held.Index == 0 || lost.ahead.Index > 0) {
			names = append(names, report.Name)
		}
	}
	return names
}

// setsBack reports whether a force passes over a better copy. One from an earlier epoch is no better than a recovery.
func (s Survey) setsBack(number uint32, survivor string) bool {
	own, _ := s.copyAt(survivor, number)
	return slices.ContainsFunc(slices.Concat(s.LaterCopies(number, survivor), s.OtherHistories(number, survivor)), func(name string) bool {
		theirs, _ := s.copyAt(name, number)
		return own.Index > 0 || theirs.Epoch == s.latestEpoch(number)
	})
}

// addDamagedSources has them hand their posts in to a draft's forced shard. Senders repeat no more for that.
func (s Survey) addDamagedSources(draft, before *netmap.Map, number uint32) {
	forced, was := &draft.Shards[number], before.Shards[number].Epoch
	lastRun := min(s.latestEpoch(number), was-min(forced.Unbegun, was))
	for _, name := range s.DamagedSources(before, number, *forced) {
		b, unheard := draft.Named(name), forced.Unheard
		if b == nil || unheard.Has(b.Key) {
			continue
		} else if unheard.Since == 0 {
			unheard.From, unheard.Until = lastRun, lastRun
		}
		forced.Unheard = unheard.With(b.Key, draft.Version).WithFloor(b.Key, lastRun)
	}
}
