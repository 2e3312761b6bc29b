package operate

import (
	"slices"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// marksOf returns every mark of a shard that a bridge has told, each once, oldest first.
func (s Survey) marksOf(shard uint32) (all []marks.Mark) {
	for _, report := range s {
		if report.Status != nil && int(shard) < len(report.Status.Marks) {
			all = append(append(all, report.pastTerms[shard]...), report.Status.Marks[shard])
		}
	}
	slices.SortFunc(all, marks.Mark.Compare)
	return slices.DeleteFunc(slices.Compact(all), func(m marks.Mark) bool { return m.Index == 0 })
}

// termsOf returns the latest mark of each term that could say something of a copy's last entries.
func (s Survey) termsOf(shard uint32, end replica.Copy) []marks.Mark {
	all := slices.DeleteFunc(s.marksOf(shard), func(m marks.Mark) bool { return m.Epoch != end.Epoch })
	slices.Reverse(all)
	return slices.CompactFunc(all, func(a, b marks.Mark) bool { return a.Term == b.Term && a.TermStart == b.TermStart })
}

// Lost returns the end of a survivor's log, and the shard's latest mark. That is beyond the end if committed entries would be lost.
func (s Survey) Lost(shard uint32, survivor string) (end, latest marks.Mark, beyond bool) {
	held, _ := s.copyAt(survivor, shard)
	end = marks.Mark{Epoch: held.Epoch, Term: held.Term, Index: held.Index}
	all := s.marksOf(shard)
	if len(all) > 0 {
		latest = all[len(all)-1]
	}
	// A witness does not say where its term began.
	for _, mark := range all {
		if mark.Epoch == latest.Epoch && mark.Term == latest.Term {
			latest.TermStart = max(latest.TermStart, mark.TermStart)
		}
	}
	return end, latest, latest.Compare(end) > 0
}

// losesMore reports whether a force would give up more than it was seen to when the operator accepted the loss.
// Whoever forces a running shard gives up its last moments too.
func (s Survey) losesMore(accepted Survey, shard uint32, survivor string) bool {
	for _, report := range accepted {
		if seat := report.Seat(shard); seat != nil && seat.Cleared && !seat.OutOfTouch {
			return false
		}
	}
	_, before, _ := accepted.Lost(shard, survivor)
	if _, latest, beyond := s.Lost(shard, survivor); beyond && latest.Compare(before) > 0 {
		return true
	}
	return slices.ContainsFunc(s.LaterCopies(shard, survivor), func(name string) bool {
		before, _ := accepted.copyAt(name, shard)
		now, _ := s.copyAt(name, shard)
		return now.Later(before)
	})
}

// latestEpoch returns the highest epoch of a shard that any bridge has a copy or a mark of.
func (s Survey) latestEpoch(shard uint32) (epoch uint32) {
	for _, mark := range s.marksOf(shard) {
		epoch = max(epoch, mark.Epoch)
	}
	for _, report := range s {
		held, _ := s.copyAt(report.Name, shard)
		epoch = max(epoch, held.Epoch)
	}
	return epoch
}

// neverBegan reports whether a forced epoch's survivor still has its copy from before, and no bridge knows better.
// A backup proves that only if the force saw this very restore, since another may have come after the epoch had run.
func (s Survey) neverBegan(number uint32, shard netmap.Shard) bool {
	held, _ := s.copyAt(shard.Survivor, number)
	sameData := !held.Restored || shard.SurvivorDisk != "" && shard.SurvivorDisk == s.diskOf(shard.Survivor)
	return !shard.Begun() && held.Index > 0 && sameData && s.latestEpoch(number) < shard.Epoch
}

func (s Survey) diskOf(name string) string {
	if status := s.Of(name).Status; status != nil {
		return status.Disk
	}
	return ""
}
