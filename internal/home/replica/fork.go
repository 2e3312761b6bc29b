package replica

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// findFork says where the readers of another history must go back to, which a force from this copy gives up: those whose place
// is from replaced on go back to forked. It returns zeros if there is no such history. Gaps outlast forces, so later epochs' count.
func (rc *rollCall) findFork() (forked, replaced chain.Stamp) {
	own, end := CopyOf(rc.disk.hard, rc.disk.tail), chain.Stamp(rc.disk.progress.Stamp)
	remembered := !own.Restored || own.Index == 0
	for _, answer := range slices.AppendSeq(slices.Clone(rc.answers[:]), maps.Values(rc.hearsay.gaps)) {
		if len(answer.GetGaps()) == 0 || answer.GapsEpoch < own.Epoch {
			continue
		}
		remembered = remembered || !answer.Copy.GetRestored()
		if after, until := rc.partingFrom(answer); replaced == 0 {
			forked, replaced = after, until
		} else if until != 0 {
			forked, replaced = min(forked, after), min(replaced, until)
		}
	}
	if !remembered {
		// Nothing shows that what followed the backup continued it.
		return 0, end + 1
	}
	return forked, replaced
}

// leastRollbackPause is how long a cold start waits, and so the least time between one history and the next.
const leastRollbackPause = stragglerTicks * TickInterval

// firstUnheard returns the first place that may be of a history which no answer tells of, or zero. Such a history can have left
// this copy's anywhere, so its readers go back to the start. See journal/unheard-histories.md.
func (rc *rollCall) firstUnheard() chain.Stamp {
	end := chain.Stamp(rc.endOfLog().Stamp)
	if rc.presentSince != 0 && rc.presentSince <= end && !rc.disk.hard.Leftover {
		// This process has seen the copy's end written, and no seat can have started since without its answer.
		return 0
	}
	return max(end, rc.hearsay.reached) + span(leastRollbackPause)
}

// partingFrom returns where the history of some gaps left this copy's, and the earliest place that can be of it, or zeros.
func (rc *rollCall) partingFrom(other *savepb.Answer) (forked, replaced chain.Stamp) {
	gaps, end := follow.Gaps(other.Gaps), chain.Stamp(rc.disk.progress.Stamp)
	if other.GapsEpoch != rc.disk.hard.Epoch {
		return gaps.Around(end)
	}
	// Hosts whose clocks went back too leave a gap that ends before the copy does.
	var began chain.Stamp
	if ends := rc.disk.progress.Ends; len(ends) > 0 {
		began = chain.Stamp(ends[len(ends)-1].Stamp)
	}
	if after, until := rc.config.Gaps().FirstMissing(gaps, began, end); until != 0 {
		// A place inside the gap can be of a third history, which another rollback has lost.
		return after, min(until, end+1)
	}
	return 0, 0
}
