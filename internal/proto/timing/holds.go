package timing

import "time"

// On its way a message may be held by its feed, for a round, for its phones' turn, for a gap on its link, and by the scheduler.
// All of these spend from Holds. Under overload every message is late, so lateness may add only one write in that time.

// Spent bounds an age that was worked out from clocks, which may be wrong.
func Spent(age time.Duration) time.Duration { return min(max(age, 0), Holds) }

// HoldUntil returns the latest end of a hold on a link that was last written to at wroteAt.
func HoldUntil(now, age, wroteAt time.Duration) time.Duration { return max(now-age, wroteAt) + Holds }

// Haste lets a message that is late pass a tick.
type Haste struct{ nextAt time.Duration }

// Grant reports whether a message of some age goes at once, with all that waits beside it.
func (h *Haste) Grant(now, age time.Duration) bool {
	if age < Holds || now < h.nextAt {
		return false
	}
	h.nextAt = now + Holds
	return true
}
