package schedule

import "time"

// A crowd that returns brings its queued posts, which have 5 s, and its catch-ups, which have longer. Both fill the peers'
// machines too, and no pace that follows the bridge's own room can see that. So the posts go first, and the rest of
// the crowd is then let in evenly, no faster than it must be (journal/spread-returns.md).
const (
	// sendersTime is how long a crowd stands still while its senders pass.
	sendersTime = 1500 * time.Millisecond
	// spreadTime is when all of it must be in. A peer counts as connected after 3 s, and its messages are due 5 s later.
	spreadTime = 7 * time.Second
	// The line moves at unhurriedShare of the usual pace or more. It is a crowd once it holds over a second of that.
	unhurriedShare = 0.1
)

// spread paces the line of returning members.
type spread struct {
	// leastRate is in callers a second.
	leastRate float64
	// standsFor is how long a crowd stands still.
	standsFor time.Duration
	// endsAt is 0 unless the line has been a crowd since it was last empty. Its next caller may go at nextAt.
	endsAt, nextAt time.Duration
}

// watch takes the line's length.
func (s *spread) watch(now time.Duration, line int) {
	switch {
	case line == 0:
		s.endsAt, s.nextAt = 0, 0
	case s.endsAt == 0 && float64(line) > s.leastRate:
		s.endsAt, s.nextAt = now+spreadTime, now+s.standsFor
	}
}

// holds reports whether the line's first must wait.
func (s *spread) holds(now time.Duration) bool { return now < min(s.nextAt, s.endsAt) }

// inTime reports whether a crowd is being spread out, so that its wait shows no lack of room.
func (s *spread) inTime(now time.Duration) bool { return now < s.endsAt }

// admit notes that a caller has been let in, and left so many in line.
func (s *spread) admit(now time.Duration, line int) {
	from := max(s.nextAt, now-longestStep)
	s.nextAt = from + min((s.endsAt-from)/time.Duration(line+1), time.Duration(float64(time.Second)/s.leastRate))
}
