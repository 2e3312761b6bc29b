package admit

import "time"

// quickestRise is how many times slower than time itself a longer wait is believed.
const quickestRise = 20

// quickest is how long a send waits with no queue: for the round trip to a follower, and a sync.
// It rises only slowly, since a queue that has just formed makes every wait longer.
type quickest struct{ wait, at time.Duration }

func (q *quickest) note(now, waited time.Duration) {
	q.wait, q.at = min(waited, q.wait+(now-q.at)/quickestRise, strainedDelay-queueDelay), now
}
