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
	clock *clock
	pace  *pace
	disk  *disk
	peers *peers
	raft  *consensus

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
	// stillFor counts the ticks for which it has lacked an entry, and synced none.
	stillFor int
}

// SetBudget takes the leader's bound on the log, or 0 in calm. Followers keep it for its successor.
func (r *Replica) SetBudget(bytes int) { r.strain.setBudget(bytes) }

func (s *strain) setBudget(bytes int) { s.budget, s.budgetAt = bytes, s.clock.elapsed }

// Budget returns what this seat or its leader has lately set, or 0.
func (r *Replica) Budget() int { return r.strain.currentBudget() }

func (s *strain) currentBudget() int {
	if s.clock.elapsed-s.budgetAt > budgetTime {
		return 0
	}
	return s.budget
}

func (s *strain) tick() {
	s.raft.eachFollower(func(seat int, progress tracker.Progress) {
		c := &s.peers.of[seat].chase
		if progress.Match != c.match {
			c.match, c.movedAt, c.stillFor = progress.Match, s.pace.ticks, 0
		} else if c.match < s.disk.log.last().Index {
			c.stillFor++
		}
		switch {
		case s.pace.ticks-s.peers.of[seat].heardAt >= quorumTicks || progress.State == tracker.StateSnapshot:
			c.levelAt = s.pace.ticks
		case progress.Match < c.goal:
			return
		case s.pace.ticks-c.setAt < trailTicks:
			c.levelAt = s.pace.ticks
		}
		c.goal, c.setAt = s.raft.committed(), s.pace.ticks
	})
}

// Trailing reports whether this leader has a follower that is working off a lag. Were the other
// follower or the leader to fail, no send would be saved until it had.
func (r *Replica) Trailing() bool { return r.strain.trailing() }

func (s *strain) trailing() bool {
	for _, seat := range s.peers.others() {
		c := s.peers.of[seat].chase
		if behind := s.pace.ticks - c.levelAt; behind >= trailTicks && behind < chaseTicks && s.pace.ticks-max(c.movedAt, c.levelAt) < stillTicks {
			return true
		}
	}
	return false
}
