package outbox

import (
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/base/meter"
)

const (
	// flightBytes keeps the attempts of all channels well inside a link's queue.
	flightBytes    = 2 << 20
	minFlightBytes = 8 << 10
	// congestedTime is an answer so slow that attempts will soon expire in the bridge's queue.
	congestedTime = 1300 * time.Millisecond
	// lastingTime of slow answers, besides the round trips, is a queue. After a stall they come all at once.
	lastingTime = 500 * time.Millisecond
	// slowTime is how long a slow answer is remembered.
	slowTime = 3 * time.Second
)

// pace is shared by all lanes. Without it, each lane's hedges lengthen the queue that caused them,
// until every attempt expires on its way and nothing is saved.
type pace struct {
	// flying is the bytes of the present rounds, and limit the most that may be.
	flying, limit int
	// starved are the lanes that wait for room in flight, in turn.
	starved list.List
	saved   meter.Rate
	// bookedUntil is when the sends that were refused so far will have had their turn.
	bookedUntil time.Duration
	// ackTime is how long an answer is given, until slowUntil.
	ackTime, slowUntil time.Duration
	// Every answer since behindSince, and until behindUntil, has been slow or has left a lane starved.
	behindSince, behindUntil time.Duration
	// congestedUntil is set once that has lasted.
	congestedUntil time.Duration
	cutAt          time.Duration
}

// drainRate returns the bytes that are being saved a second, or a trickle.
func drainRate(saved *meter.Rate, now time.Duration) int {
	return max(saved.PerSecond(now), minFlightBytes)
}

// patience returns how long a lane waits for an answer, besides the round trips.
func (p *pace) patience(now time.Duration) time.Duration {
	if now < p.slowUntil {
		return p.ackTime
	}
	return hedgeAfter
}

// answered takes how long an attempt of some size waited, besides the round trips of its path.
func (p *pace) answered(now, waited, path time.Duration, bytes int, slow bool) {
	if ackTime := min(2*waited, holdTime); ackTime > p.patience(now)*3/4 {
		p.ackTime, p.slowUntil = max(ackTime, hedgeAfter), now+slowTime
	}
	if now >= p.behindUntil {
		p.behindSince = now
	}
	if p.behindUntil = now; slow || p.starved.Len() > 0 {
		p.behindUntil += slowTime
	}
	lasting := p.behindUntil > now && now-p.behindSince >= lastingTime+path
	if lasting {
		p.congestedUntil = now + slowTime
	}
	switch {
	case now >= p.congestedUntil && now >= p.bookedUntil:
		p.limit = flightBytes
	case waited < congestedTime/2:
		p.limit = min(p.limit+bytes/2, flightBytes)
	case slow && lasting && now-p.cutAt > congestedTime:
		p.limit, p.cutAt = max(min(p.limit, p.flying)/2, minFlightBytes), now
	}
}
