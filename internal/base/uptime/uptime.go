// Package uptime measures time through a host's sleep, in which Go's monotonic clock stands still.
package uptime

import "time"

// leastStep is how far the wall clock must leave the monotonic one before a sleep is looked for.
const leastStep = 50 * time.Millisecond

// Clocks are a host's. Each counts from any moment.
type Clocks interface {
	Now() (awake, wall time.Duration)
	// SinceBoot includes sleep, and no setting of the wall clock moves it. It costs a system call.
	SinceBoot() time.Duration
}

// Stopwatch is for one goroutine at a time.
type Stopwatch struct {
	clocks Clocks
	// began is the time awake at the start. The leads are those of the other two clocks over that one.
	began, bootLead, wallLead time.Duration
	slept                     time.Duration
}

// Start returns a stopwatch at zero.
func Start(clocks Clocks) *Stopwatch {
	awake, wall := clocks.Now()
	return &Stopwatch{clocks: clocks, began: awake, wallLead: wall - awake, bootLead: clocks.SinceBoot() - awake}
}

// Read returns how long the host has been awake since the start, and how long asleep. Neither goes back.
func (s *Stopwatch) Read() (awake, slept time.Duration) {
	awake, wall := s.clocks.Now()
	if (wall - awake - s.wallLead).Abs() >= leastStep {
		// In this order, a delay between the readings cannot pass for sleep.
		sinceBoot := s.clocks.SinceBoot()
		awake, wall = s.clocks.Now()
		s.wallLead, s.slept = wall-awake, max(s.slept, sinceBoot-awake-s.bootLead)
	}
	return awake - s.began, s.slept
}

type system struct{ start time.Time }

// System returns this host's clocks.
func System() Clocks { return system{time.Now()} }

func (s system) Now() (awake, wall time.Duration) {
	now := time.Now()
	return now.Sub(s.start), time.Duration(now.UnixNano())
}
