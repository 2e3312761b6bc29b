package replica

import (
	"math"

	"go.etcd.io/raft/v3/tracker"
)

// An old disk looks sound to itself. Two records show that a log was once longer: what the leader
// told every seat that all three had, and what the bridge noted outside its data folder. The roll
// call mends one such disk, and stops at two, which may have been the only ones with a message.

// everywhereTicks is how often the first of those goes to disk. An older value only proves less.
const everywhereTicks = 5

// Witnessed is an entry that a seat has applied. The zero value is none.
type Witnessed struct {
	Epoch uint32 `json:"epoch"`
	Index uint64 `json:"index"`
	// Term is 0 in the first format of the witness.
	Term uint64 `json:"term,omitempty"`
}

// Witness returns the last of the job's entries.
func (a Apply) Witness() Witnessed {
	last := a.Entries[len(a.Entries)-1]
	return Witnessed{Epoch: a.Epoch, Index: last.GetIndex(), Term: last.GetTerm()}
}

// After reports whether w is further on than other.
func (w Witnessed) After(other Witnessed) bool { return w.in(other.Epoch).Index > other.Index }

// in returns how far the seat is known to have come in an epoch.
func (w Witnessed) in(epoch uint32) Position {
	switch {
	case w.Epoch < epoch:
		return Position{}
	case w.Epoch > epoch:
		return Position{Index: math.MaxUint64}
	}
	return Position{w.Term, w.Index}
}

// scarce reports whether this seat leads, and one of the others does not keep up.
func (r *Replica) scarce() (lags bool) {
	if r.Leads() {
		r.eachFollower(func(seat int, progress tracker.Progress) {
			lags = lags || !r.inTouch(seat) || progress.Match < r.vote.committed
		})
	}
	return lags
}

func (r *Replica) tickEverywhere() {
	if r.Leads() {
		least := min(r.Committed(), r.log.last().Index)
		r.eachFollower(func(_ int, progress tracker.Progress) { least = min(least, progress.Match) })
		r.everywhere = max(r.everywhere, least)
	}
	if r.ticks%everywhereTicks == 0 && r.everywhere > r.hard.Everywhere {
		r.hard.Everywhere = r.everywhere
		r.write(&Write{Hard: r.hard})
	}
}
