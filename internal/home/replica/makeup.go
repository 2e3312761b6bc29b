package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A survivor's copy can be old, and so have text that has since been deleted or has expired. So it first gathers the other bridges'
// deletions, which apply.Found saves, and adds an entry with the cutoff to the rest of its log. The epoch never serves that text.

// WaitingForDeletions is Status.Waiting while WantedDeletions is not nil.
const WaitingForDeletions = "the other bridges to tell their deletions"

// WaitingForTraceSearch takes its place once the driver has called SearchesTraces.
const WaitingForTraceSearch = "its search for posts that release 0.8.2 or 0.8.3 has deleted, which can take days in a large shard. " +
	"A force with --skip-search goes on at once, and leaves older history unavailable until it has been searched"

// hearsay is what a survivor learns in one roll call of the copies that its epoch will replace.
type hearsay struct {
	// asksDeletions is set until hasDeletions is.
	asksDeletions, hasDeletions bool
	// searches is set once the deletions have turned out to need a long search.
	searches bool
}

// SearchesTraces says why the WantedDeletions are not done yet.
func (r *Replica) SearchesTraces() { r.roll.hearsay.searches = true }

// awaitedBeforeFounding says what a seat that could begin the epoch must hear first, or "".
func (rc *rollCall) awaitedBeforeFounding(t tally) (awaited string) {
	if !t.blank || rc.members.layout.Epoch == 0 {
		return ""
	}
	heard := &rc.hearsay
	for _, seat := range rc.peers.others() {
		if rc.peers.of[seat].last == nil || len(rc.clock.walls()) < netmap.Seats {
			// Its clock and its retention are taken in after its answer, and no epoch may begin by one clock.
			awaited = WaitingForAnswers
		}
	}
	heard.asksDeletions = !heard.hasDeletions
	if heard.asksDeletions && heard.searches {
		return WaitingForTraceSearch
	} else if heard.asksDeletions {
		return WaitingForDeletions
	}
	return awaited
}

// WantedDeletions is nil unless the seat must add the other bridges' deletions to its own: those of the other seats, whose logs
// stand still by now, and of any other that answers. The driver then calls done, in the goroutine of the Replica.
func (r *Replica) WantedDeletions() (done func()) {
	if !r.roll.hearsay.asksDeletions || !r.roll.calling {
		return nil
	}
	boot := r.roll.boot
	return func() {
		if r.roll.boot == boot {
			r.roll.hearsay.asksDeletions, r.roll.hearsay.hasDeletions = false, true
		}
	}
}

// makeUp adds to the rest of the log, from which the epoch begins.
func (rc *rollCall) makeUp(tail []*raftpb.Entry) []*raftpb.Entry {
	end, last := rc.endOfLog(), rc.disk.log.at(rc.disk.handed+uint64(len(tail)))
	rc.hearsay = hearsay{}
	aged, reached := rc.ageAtForce(end)
	if end.Stamp == 0 || aged == 0 {
		return tail
	}
	// Whatever the clocks do next, the epoch's own messages are stamped after the cutoff.
	cutoffFor := func(keep chain.Stamp) chain.Stamp { return min(reached-min(keep, reached), chain.Stamp(end.Stamp)+1) }
	layout := rc.members.layout
	batch := &savepb.Batch{
		Stamp: end.Stamp, Cutoff: uint64(cutoffFor(span(rc.peers.longestRetention(layout.Retention)))),
		OwnCutoffs: ownCutoffs(rc.peers.agreedRetentions(layout, rc.disk.progress), cutoffFor).Bytes(),
		Aged:       uint64(aged), SlowSince: end.SlowSince, Lag: end.Lag, LagSince: end.LagSince,
	}
	return append(slices.Clip(tail), &raftpb.Entry{Index: new(last.Index + 1), Term: new(last.Term), Data: savepb.Encode(batch)})
}

// endOfLog returns the times that the whole log leads to. The stamp is as if all its sends were saved.
func (rc *rollCall) endOfLog() *savepb.Progress {
	p := rc.disk.progress
	end := &savepb.Progress{Stamp: p.Stamp, Aged: p.Aged, SlowSince: p.SlowSince, Lag: p.Lag, LagSince: p.LagSince}
	for _, entry := range rc.disk.log.after(p.Index) {
		if b := new(savepb.Batch); b.UnmarshalVTUnsafe(entry.Data) == nil && b.Stamp != 0 {
			end.Stamp = max(end.Stamp, b.Stamp) + uint64(len(b.Sends))
			end.Aged, end.SlowSince, end.Lag, end.LagSince = b.Aged, b.SlowSince, b.Lag, b.LagSince
		}
	}
	return end
}

// ageAtForce counts the time from the end of the log to the force as passed. The seats' clocks cannot prove that, nor can
// the operator's, so it goes by the earlier. It returns zeros if this seat has itself seen that time pass.
func (rc *rollCall) ageAtForce(end *savepb.Progress) (aged, reached chain.Stamp) {
	wall, _ := rc.clock.agreed(rc.clock.walls())
	until, since, keep := min(rc.members.layout.ForcedAt, wall), chain.Stamp(end.Stamp), span(rc.peers.longestRetention(rc.members.layout.Retention))
	// Group time that ran at half speed does not say when the log ended.
	if keep == 0 || until <= since || end.SlowSince != 0 {
		return 0, 0
	}
	if aged = cmp.Or(chain.Stamp(end.Aged), since) + until - since; aged <= rc.clock.aged {
		return 0, 0
	}
	return aged, min(aged, until)
}
