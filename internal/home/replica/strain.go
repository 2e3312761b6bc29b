package replica

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// budgetTime outlasts an election.
	budgetTime = 5 * time.Second
	// A follower trails once it is trailTicks behind the other two. After chaseTicks of that it is
	// taken for a slow seat, and after stillTicks without a step for a stuck one. Room helps neither.
	trailTicks = 7
	chaseTicks = 200
	stillTicks = 20
)

// strain is the leader's budget for the log, which it tells the other seats.
type strain struct {
	budget   int
	budgetAt time.Duration
}

// chase times how long a follower takes to sync what is already committed.
type chase struct {
	goal  uint64
	setAt int
	// levelAt is the last tick at which it had reached a goal in time, or could not try.
	levelAt int
	// match is how far it has synced, since movedAt.
	match   uint64
	movedAt int
}

// SetBudget takes the leader's bound on the log, or 0 in calm. Followers keep it for its successor.
func (r *Replica) SetBudget(bytes int) { r.strain = strain{bytes, r.clock.elapsed} }

// Budget returns what this seat or its leader has lately set, or 0.
func (r *Replica) Budget() int {
	if r.clock.elapsed-r.strain.budgetAt > budgetTime {
		return 0
	}
	return r.strain.budget
}

func (r *Replica) tickChases() {
	r.eachFollower(func(seat int, progress tracker.Progress) {
		c := &r.peers[seat].chase
		if progress.Match != c.match {
			c.match, c.movedAt = progress.Match, r.ticks
		}
		switch {
		case r.ticks-r.peers[seat].heardAt >= quorumTicks || progress.State == tracker.StateSnapshot:
			c.levelAt = r.ticks
		case progress.Match < c.goal:
			return
		case r.ticks-c.setAt < trailTicks:
			c.levelAt = r.ticks
		}
		c.goal, c.setAt = r.Committed(), r.ticks
	})
}

// Trailing reports whether this leader has a follower that is working off a lag. Were the other
// follower or the leader to fail, no send would be saved until it had.
func (r *Replica) Trailing() bool {
	for _, seat := range r.others() {
		c := r.peers[seat].chase
		if behind := r.ticks - c.levelAt; behind >= trailTicks && behind < chaseTicks && r.ticks-max(c.movedAt, c.levelAt) < stillTicks {
			return true
		}
	}
	return false
}
