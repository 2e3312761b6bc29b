package outbox

import "time"

const (
	// flightBytes keeps the attempts of all channels well inside a link's queue.
	flightBytes    = 2 << 20
	minFlightBytes = 8 << 10
	// congestedTime is an answer so slow that attempts are about to expire in the bridge's queue.
	congestedTime = lifetime / 3
	maxAckTime    = 2 * time.Second
	// slowTime is how long a slow answer is remembered.
	slowTime = 3 * time.Second
)

// pace is shared by all lanes. Without it, each lane's hedges lengthen the queue that caused them,
// until every attempt expires on its way and nothing is saved.
type pace struct {
	// flying is the bytes of the present rounds, and limit the most that may be.
	flying, limit int
	// ackTime is how long an answer is given, until slowUntil.
	ackTime, slowUntil time.Duration
	cutAt              time.Duration
}

// patience returns how long a lane waits for an answer, besides the round trips.
func (p *pace) patience(now time.Duration) time.Duration {
	if now < p.slowUntil {
		return p.ackTime
	}
	return hedgeAfter
}

// answered takes how long an attempt waited, besides the round trips.
func (p *pace) answered(now, waited time.Duration) {
	if ackTime := min(2*waited, maxAckTime); ackTime > p.patience(now)*3/4 {
		p.ackTime, p.slowUntil = max(ackTime, hedgeAfter), now+slowTime
	}
	switch {
	case waited <= congestedTime:
		p.limit = min(p.limit+sendOverhead, flightBytes)
	case now-p.cutAt > congestedTime/2:
		p.limit, p.cutAt = max(min(p.limit, p.flying)/2, minFlightBytes), now
	}
}
