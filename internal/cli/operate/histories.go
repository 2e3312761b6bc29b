package operate

import (
	"slices"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
)

// A shard that was rolled back and went on has two histories in one epoch. Each has committed entries that the other
// lacks, so the higher term says nothing about which log is better. Two marks that contradict each other show the fork.

func endOf(held replica.Copy) marks.Mark {
	return marks.Mark{Epoch: held.Epoch, Term: held.Term, Index: held.Index}
}

// forked reports whether the marks show that two entries, or the logs that end with them, are of different histories.
func forked(all []marks.Mark, a, b marks.Mark) bool {
	if a.Term > b.Term {
		a, b = b, a
	}
	return a.Epoch == b.Epoch && slices.ContainsFunc(all, func(resumed marks.Mark) bool {
		// Without a mark of it, a tail past the start of a later term is only one that was never committed.
		return resumed.Term <= b.Term && a.Term < resumed.Term && a.Contradicts(resumed) &&
			slices.ContainsFunc(all, func(undone marks.Mark) bool { return undone.Term < resumed.Term && undone.Contradicts(resumed) })
	})
}

// OtherHistories names the bridges whose logs of a shard cannot be compared with one bridge's.
func (s Survey) OtherHistories(shard uint32, than string) (names []string) {
	own, _ := s.copyAt(than, shard)
	all := s.marksOf(shard)
	for _, report := range s {
		if theirs, _ := s.copyAt(report.Name, shard); forked(all, endOf(own), endOf(theirs)) {
			names = append(names, report.Name)
		}
	}
	return names
}

// InDoubt reports whether a bridge has found that its data of a shard may lack messages, however far its log goes.
func (s Survey) InDoubt(name string, shard uint32) bool {
	return slices.Contains(s.Of(name).inDoubt, shard)
}

// sounder reports whether only the second of two bridges is in doubt, and the first has taken part in the same epoch.
func (s Survey) sounder(shard uint32, name, than string) bool {
	own, _ := s.copyAt(name, shard)
	theirs, _ := s.copyAt(than, shard)
	return s.InDoubt(than, shard) && !s.InDoubt(name, shard) && own.Index > 0 && own.Epoch >= theirs.Epoch
}

// checkOneHistory refuses to choose a survivor beside a candidate that has saved messages which it lacks. Only a doubt
// lets that happen within what the marks take for one history, and the doubt says that the candidate lacks some too.
func (s Survey) checkOneHistory(shard uint32, chosen string, candidates []string) error {
	rivals := s.OtherHistories(shard, chosen)
	if s.lossFrom(shard, chosen).ahead.Index > 0 {
		rivals = append(rivals, s.LaterCopies(shard, chosen)...)
	}
	for _, rival := range rivals {
		if slices.Contains(candidates, rival) {
			return twoHistories(shard, chosen, rival)
		}
	}
	return nil
}
