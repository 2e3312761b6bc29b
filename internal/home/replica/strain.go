package replica

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// backlogTime is how long a report of backlog counts.
	backlogTime = 1500 * time.Millisecond
	// HeavyBacklog is where strain begins. Every seat remembers a longer one for heavyTime, in case it comes to lead.
	HeavyBacklog = time.Second
	heavyTime    = time.Minute
	// ceilingTime outlasts an election.
	ceilingTime = 5 * time.Second
	// A follower trails once it is trailTicks behind the other two. After chaseTicks of that it is
	// taken for a slow seat, and after stillTicks without a step for a stuck one. Room helps neither.
	trailTicks = 7
	chaseTicks = 200
	stillTicks = 20
)

// strain is what the seats tell each other for the leader's admission.
type strain struct {
	backlog    time.Duration
	backlogAt  time.Duration
	heavyUntil time.Duration
	ceiling    float32
	ceilingAt  time.Duration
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

// ReportBacklog takes a bridge's word on how far behind it is. Followers pass it to the leader.
func (r *Replica) ReportBacklog(backlog time.Duration) {
	if r.noteBacklog(backlog); backlog >= r.ownBacklog() {
		r.strain.backlog, r.strain.backlogAt = backlog, r.clock.elapsed
	}
}

func (r *Replica) noteBacklog(backlog time.Duration) {
	if backlog > HeavyBacklog {
		r.strain.heavyUntil = r.clock.elapsed + heavyTime
	}
}

// Backlogged reports whether any seat has had a heavy backlog in the last minute, under any leader.
func (r *Replica) Backlogged() bool { return r.clock.elapsed < r.strain.heavyUntil }

// toldBacklog is what an envelope says. Followers hear only from the leader, so it speaks for all.
func (r *Replica) toldBacklog() time.Duration {
	if r.Leads() {
		return r.Backlog()
	}
	return r.ownBacklog()
}

func (r *Replica) ownBacklog() time.Duration {
	if r.clock.elapsed-r.strain.backlogAt > backlogTime {
		return 0
	}
	return r.strain.backlog
}

// Backlog returns the worst backlog that any seat has lately been told of.
func (r *Replica) Backlog() time.Duration {
	worst := r.ownBacklog()
	for _, seat := range r.others() {
		if r.inTouch(seat) {
			worst = max(worst, time.Duration(r.peers[seat].last.BacklogMs)*time.Millisecond)
		}
	}
	return worst
}

// SetCeiling takes the leader's ceiling on load, or 0 for none. Followers keep it for its successor.
func (r *Replica) SetCeiling(load float32) {
	r.strain.ceiling, r.strain.ceilingAt = load, r.clock.elapsed
}

// Ceiling returns what this seat or its leader has lately set, or 0.
func (r *Replica) Ceiling() float32 {
	if r.clock.elapsed-r.strain.ceilingAt > ceilingTime {
		return 0
	}
	return r.strain.ceiling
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
