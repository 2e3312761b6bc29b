package replica

import "time"

const (
	// Each lagStep of waiting for a processor adds one to the ticks that count as one. An exchange
	// of messages waits several times.
	lagStep    = 40 * time.Millisecond
	maxStretch = 8
	// After a tick that comes lateTicks after the last, two count as one for the next busyTicks.
	lateTicks = 2
	busyTicks = 20
)

// pace slows all of a seat's timers alike while its machine is starved, where word may have come and
// not been read, or a write not begun. The ticks alone do not show that: Go runs a goroutine that a
// timer wakes ahead of those that the network has woken.
type pace struct {
	// ticks is the time by which the timers go.
	ticks    int
	tickedAt time.Duration
	reported time.Duration
	// lag is the longest recent wait for a processor. It fades by half in five ticks.
	lag     time.Duration
	busyFor int
	skipped int
}

// SetLag tells how long work that is ready now waits for a processor.
func (r *Replica) SetLag(lag time.Duration) { r.pace.reported = lag }

// Stretch returns what a driver's own timeout comes to at the seat's pace.
func (r *Replica) Stretch(timeout time.Duration) time.Duration { return r.pace.stretched(timeout) }

func (p *pace) stretched(timeout time.Duration) time.Duration {
	return timeout * time.Duration(p.stretch())
}

// counts takes a tick, and reports whether it moves the timers.
func (p *pace) counts(now time.Duration) bool {
	if p.busyFor--; p.tickedAt != 0 && now-p.tickedAt > lateTicks*TickInterval {
		p.busyFor = busyTicks
	}
	p.tickedAt, p.lag = now, min(max(p.reported, p.lag*7/8), maxStretch*lagStep)
	if p.skipped++; p.skipped < p.stretch() {
		return false
	}
	p.skipped = 0
	p.ticks++
	return true
}

// stretch is how many ticks count as one.
func (p *pace) stretch() int {
	stretch := min(1+int(p.lag/lagStep), maxStretch)
	if p.busyFor > 0 {
		return max(stretch, 2)
	}
	return stretch
}

// excusesWrite reports whether starvation may be why a write has outlasted its ticks. A large one
// waits again after each of its time slices, so it gets the longest stretch.
func (p *pace) excusesWrite(ticks int, took time.Duration) bool {
	return p.lag >= 2*lagStep && took < time.Duration(ticks)*maxStretch*TickInterval
}
