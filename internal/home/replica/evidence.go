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

// evidence keeps those two records.
type evidence struct {
	pace  *pace
	disk  *disk
	peers *peers
	raft  *consensus
	vote  *election

	witnessed Witnessed
	// everywhere runs ahead of hard.Everywhere.
	everywhere uint64
}

// scarce reports whether this seat leads, and one of the others does not keep up.
func (ev *evidence) scarce() (lags bool) {
	if ev.raft.leads() {
		ev.raft.eachFollower(func(seat int, progress tracker.Progress) {
			lags = lags || !ev.peers.inTouch(seat) || progress.Match < ev.vote.committed
		})
	}
	return lags
}

func (ev *evidence) tick() {
	if ev.raft.leads() {
		least := min(ev.raft.committed(), ev.disk.log.last().Index)
		ev.raft.eachFollower(func(_ int, progress tracker.Progress) { least = min(least, progress.Match) })
		ev.everywhere = max(ev.everywhere, least)
	}
	if ev.pace.ticks%everywhereTicks == 0 && ev.everywhere > ev.disk.hard.Everywhere {
		ev.disk.hard.Everywhere = ev.everywhere
		ev.disk.write(&Write{Hard: ev.disk.hard})
	}
	if ev.pace.ticks%everywhereTicks == 0 {
		ev.disk.keepStalls()
	}
}
