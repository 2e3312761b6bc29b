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
	end := &savepb.End{Epoch: epoch, Stamp: progress.Stamp, Unbegun: force.Unbegun, Forked: uint64(force.Forked), Replaced: uint64(force.Replaced)}
	end.Unheard = uint64(force.Unheard)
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

// endOf returns the stamp through which the shard has an epoch's messages, if it is known to descend from that epoch.
func (v *View) endOf(epoch uint32) (end chain.Stamp, had bool) {
	if epoch == v.Epoch {
		return math.MaxUint64, true
	}
	for _, cut := range slices.Backward(v.Progress.Ends) {
		if cut.Epoch == epoch {
			return chain.Stamp(cut.Stamp), true
		}
	}
	return 0, false
}

// forkBefore returns where a reader's history left the shard's within an epoch, if its place is of one that went on
// after a rollback, and the shard was then forced back to what that had lost. It returns zero if the place may be of such a history
// that no bridge has told of, and otherwise the greatest stamp.
func (v *View) forkBefore(epoch uint32, place chain.Stamp) chain.Stamp {
	for _, cut := range v.Progress.Ends {
		if cut.Epoch == epoch && cut.Unheard != 0 && uint64(place) >= cut.Unheard {
			return 0
		}
		if cut.Epoch == epoch && cut.Replaced != 0 && uint64(place) >= cut.Replaced {
			return chain.Stamp(cut.Forked)
		}
	}
	return math.MaxUint64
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

// parting returns where a reader's history, which has these ends, left the shard's: in the latest epoch that both
// descend from, at the earlier of the two ends. It is zero if no such epoch is known.
func (v *View) parting(theirs []chain.End) chain.End {
	for _, end := range slices.Backward(theirs) {
		if ours, had := v.endOf(end.Epoch); had && !v.mayBeRival(end.Epoch, theirs) {
			return chain.End{Epoch: end.Epoch, Stamp: min(ours, end.Stamp, v.forkBefore(end.Epoch, end.Stamp))}
		}
	}
	return chain.End{}
}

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
