package operate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/group"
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
	known := s.marksOf(shard)
	all := slices.DeleteFunc(slices.Clone(known), func(m marks.Mark) bool { return m.Epoch != end.Epoch || forked(known, m, endOf(end)) })
	slices.Reverse(all)
	return slices.CompactFunc(all, func(a, b marks.Mark) bool { return a.Term == b.Term && a.TermStart == b.TermStart })
}

// loss is what the marks show a survivor's log to lack.
type loss struct {
	end marks.Mark
	// ahead is the latest mark past that end in the log's own history, and aside the latest of another history. Either may be none.
	ahead, aside marks.Mark
	// shared is the last index that the two histories can have in common.
	shared uint64
}

func (s Survey) lossFrom(shard uint32, survivor string) loss {
	held, _ := s.copyAt(survivor, shard)
	l, all := loss{end: endOf(held), shared: held.Index}, s.marksOf(shard)
	for _, mark := range all {
		for _, other := range all {
			// A witness does not say where its term began.
			if other.Epoch == mark.Epoch && other.Term == mark.Term {
				mark.TermStart = max(mark.TermStart, other.TermStart)
			}
			if mark.Epoch == held.Epoch && mark.Term < other.Term && mark.Contradicts(other) {
				l.shared = min(l.shared, other.TermStart-1)
			}
		}
		if forked(all, mark, l.end) {
			l.aside = mark
		} else if mark.Compare(l.end) > 0 {
			l.ahead = mark
		}
	}
	return l
}

// DescribeLoss says how many committed entries a force from a survivor is known to give up.
func (s Survey) DescribeLoss(shard uint32, survivor string) (sentences []string) {
	const entries = "At least %d entries are lost, each of which can hold many messages."
	l := s.lossFrom(shard, survivor)
	if l.aside.Index > 0 {
		sentences = append(sentences, fmt.Sprintf("The shard was rolled back, and has saved up to %v in a history that %s does not have. "+entries,
			l.aside, survivor, l.aside.Index-min(l.shared, l.aside.Index-1)))
	}
	switch shared := l.end.Index; {
	case l.ahead.Index == 0 && l.aside.Index == 0 && !s.InDoubt(survivor, shard):
		return []string{fmt.Sprintf("No bridge that answers knows of anything that the shard has saved beyond the log of %s. "+
			"That does not prove that nothing is missing.", survivor)}
	case l.ahead.Index == 0:
	case l.end.Index == 0 || l.ahead.Epoch != l.end.Epoch:
		sentences = append(sentences, fmt.Sprintf("The shard had saved up to %v in epoch %d. All of that epoch is lost, but for the posts that a bridge has kept.", l.ahead, l.ahead.Epoch))
	case len(s.InStepWith(shard, survivor)) > 0:
		sentences = append(sentences, fmt.Sprintf("The shard has saved up to %v, and %s follows it at %v. "+
			"The entries between are lost only if no bridge that keeps its seat has them when the shard stops.", l.ahead, survivor, l.end))
	default:
		if l.ahead.Term > l.end.Term {
			shared = min(shared, cmp.Or(l.ahead.TermStart, l.ahead.Index)-1)
		}
		sentences = append(sentences, fmt.Sprintf("The shard had saved up to %v, and the log of %s ends at %v. "+entries, l.ahead, survivor, l.end, l.ahead.Index-shared))
	}
	if s.InDoubt(survivor, shard) {
		sentences = append(sentences, fmt.Sprintf("The data of %s is in doubt, and may lack messages from any time.", survivor))
	}
	return sentences
}

// ExpiredBefore returns the time before which a bridge's copy of a shard keeps no messages, or zero.
func (s Survey) ExpiredBefore(shard uint32, name string) time.Time {
	return s.Of(name).expiredBefore[shard]
}

// ExpiredScopes returns the channels of which that copy keeps less.
func (s Survey) ExpiredScopes(shard uint32, name string) []group.ExpiredScope {
	return s.Of(name).expiredScopes[shard]
}

// losesMore reports whether a force would give up more than it was seen to when the operator accepted the loss.
// Whoever accepts a survivor that a running shard has left behind gives up that shard's last moments too.
func (s Survey) losesMore(accepted Survey, shard uint32, survivor string) bool {
	before, now, running := accepted.lossFrom(shard, survivor), s.lossFrom(shard, survivor), accepted.keepingUp(shard)
	switch {
	case now.aside.Index > 0 && before.aside.Index == 0 || s.InDoubt(survivor, shard) && !accepted.InDoubt(survivor, shard):
		return true
	case len(running) > 0 && !slices.Contains(running, survivor) && before.ahead.Index+before.aside.Index > 0:
		return false
	case now.ahead.Compare(before.ahead) > 0:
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
