package schedule

import "time"

const (
	// Each thread makes usualWrites a second, and writesPerDelay more in the time that it takes to get a processor.
	// So writes alone make only a short queue there. Beyond swampedDelay, both fall with the square of the delay.
	usualWrites, writesPerDelay = 1250, 100
	// However long the delay, the writes that are due leave within that or drainTime. So other work cannot stop the heartbeats.
	drainTime = time.Second
	// leastDelay bounds the rate on an idle processor.
	leastDelay = 2 * time.Millisecond
)

// writePace is a token bucket for the writes that wait in line. Without it, all that are due would queue for a processor at once,
// where they neither merge nor let a save, a feed or a handshake pass (journal/full-processors.md).
type writePace struct {
	threads, tokens   float64
	delay, refilledAt time.Duration
	// backlog is the most writes that have been due since none was.
	backlog int
}

func (p *writePace) refill(now time.Duration, due int) {
	if p.backlog = max(p.backlog, due); due == 0 {
		p.backlog = 0
	}
	delay := max(p.delay, leastDelay)
	ease := min(float64(swampedDelay)/float64(delay), 1)
	rate := p.threads * (usualWrites + writesPerDelay/delay.Seconds()) * ease * ease
	rate = max(rate, float64(p.backlog)/max(drainTime, delay).Seconds())
	// The driver may not run again for as long as the delay.
	p.tokens = min(p.tokens+rate*(now-p.refilledAt).Seconds(), rate*(delay+burstTime).Seconds())
	p.refilledAt = now
}
