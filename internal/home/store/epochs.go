package store

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// withEnd returns the ends of earlier epochs, and that of the epoch which stops at progress.
func withEnd(progress, founded *savepb.Progress, epoch uint32, force *replica.Rebuild) []*savepb.End {
	end := &savepb.End{Epoch: epoch, Stamp: progress.Stamp, Unheard: progress.Stamp + 1}
	if force.Logged > progress.Stamp {
		end.Logged, end.Founded = force.Logged, founded.Stamp
	}
	return append(slices.Clone(progress.Ends), end)
}

// asLogged gives a message that a force has saved the epoch in which it was logged, and its stamp there.
// If its postponement is no longer known, it gets the latest stamp that it can have had.
func asLogged(id chain.ID, ends []*savepb.End, postponed postponements) chain.ID {
	for _, end := range slices.Backward(ends) {
		if end.Epoch >= id.Epoch() {
			continue
		}
		if id.Stamp() <= chain.Stamp(end.Founded) {
			return chain.NewID(min(postponed.loggedAt(id.Stamp()), chain.Stamp(end.Logged)), id.Shard(), end.Epoch, id.Seq())
		}
		break
	}
	return id
}

// inHistory gives an ID from a rival of the shard's history the epoch that the shard was in at its time, so that later
// erasures and clearings reach it. It leaves that of a descendant, whose clocks may have gone back behind one that was lost.
func inHistory(id chain.ID, ends []*savepb.End) chain.ID {
	for _, end := range ends {
		if end.Epoch < id.Epoch() && id.Stamp() <= chain.Stamp(end.Stamp) {
			return chain.NewID(id.Stamp(), id.Shard(), end.Epoch, id.Seq())
		}
	}
	return id
}

// Erased reports whether an erasure covers a post that the shard lacks.
func (s *Shard) Erased(post chain.Record) (bool, error) {
	s.changing.Lock()
	id := inHistory(post.FirstID(), s.progress.GetEnds())
	s.changing.Unlock()
	erasures, err := s.Tombstones(apply.Name{User: string(post.User())})
	return covered(erasures, chain.AppendWithID(nil, post.AsFirst(), id)), err
}

// endOf returns the stamp through which the shard has an epoch's messages, if it is known to descend from that epoch.
func (v *View) endOf(epoch uint32) (end chain.Stamp, had bool) {
	if epoch == v.Epoch {
		return math.MaxUint64, true
	}
	cut := v.cutOf(epoch)
	return chain.Stamp(cut.GetStamp()), cut != nil
}

// cutOf returns the record of the force that ended an epoch, or nil.
func (v *View) cutOf(epoch uint32) *savepb.End {
	for _, cut := range slices.Backward(v.Progress.Ends) {
		if cut.Epoch == epoch {
			return cut
		}
	}
	return nil
}

func (v *View) ends() []chain.End { return apply.EndsOf(v.Progress) }

// SetRivalled takes netmap.Shard.Rivalled.
func (s *Shard) SetRivalled(epoch uint32) { s.rivalled.Store(epoch) }

// mayBeRival reports whether the shard has had an epoch of a reader's number, which may have been another history.
// The map says so once a fork has been reconciled. Before that, the reader's ends may show that the two began differently.
func (v *View) mayBeRival(epoch uint32, theirs []chain.End) bool {
	if _, had := v.endOf(epoch); !had || epoch == 0 {
		return false
	}
	ours, known := lastEndBefore(v.ends(), epoch)
	other, told := lastEndBefore(theirs, epoch)
	return epoch <= v.shard.rivalled.Load() || known && told && ours != other
}

func lastEndBefore(ends []chain.End, epoch uint32) (_ chain.End, found bool) {
	for _, end := range slices.Backward(ends) {
		if end.Epoch < epoch {
			return end, true
		}
	}
	return chain.End{}, false
}

// parting returns the latest point through which the shard is proved to have a reader's history, whose epochs had these ends.
// It is zero if there is none. Times prove nothing, since a copy that was put back can have left that history anywhere.
func (v *View) parting(theirs []chain.End) chain.End {
	for _, end := range slices.Backward(theirs) {
		if cut := v.cutOf(end.Epoch); cut != nil && chain.Stamp(cut.Stamp) == end.Stamp && !v.mayBeRival(end.Epoch, theirs) {
			return end
		}
	}
	return chain.End{}
}

// insideGap reports whether a shard's time has passed over a stamp.
func insideGap(gaps apply.Gaps, stamp chain.Stamp) bool { return gaps.Cover(stamp, stamp+1) }

// EndOf returns the stamp through which the shard has an earlier epoch's messages, or 0 if it does not descend from that.
func (s *Shard) EndOf(epoch uint32) chain.Stamp {
	s.changing.Lock()
	defer s.changing.Unlock()
	end, _ := (&View{Epoch: s.epoch, Progress: s.progress}).endOf(epoch)
	return end
}

// Epoch returns that of the state.
func (s *Shard) Epoch() uint32 {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.epoch
}
