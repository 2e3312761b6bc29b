// Package uptime measures time through a host's sleep, in which Go's monotonic clock stands still.
package uptime

import (
	"sync/atomic"
	"time"
)

// leastStep is how far the wall clock must leave the monotonic one before a sleep is looked for.
const leastStep = 50 * time.Millisecond

// Clocks are a host's. Each counts from any moment.
type Clocks interface {
	Now() (awake, wall time.Duration)
	// SinceBoot includes sleep, and no setting of the wall clock moves it. It costs a system call.
	SinceBoot() time.Duration
}

// Stopwatch is safe for concurrent use, and takes no lock.
type Stopwatch struct {
	clocks Clocks
	// began is the time awake at the start, and bootLead that of SinceBoot over it.
	began, bootLead time.Duration
	last            atomic.Pointer[look]
	// first lies here to spare each reading a cache miss.
	first look
}

// look is the last one for a sleep. wallLead is that of the wall clock over the time awake.
type look struct{ wallLead, slept time.Duration }

// Start returns a stopwatch at zero.
func Start(clocks Clocks) *Stopwatch {
	awake, wall := clocks.Now()
	s := &Stopwatch{clocks: clocks, began: awake, bootLead: clocks.SinceBoot() - awake}
	s.first.wallLead = wall - awake
	s.last.Store(&s.first)
	return s
}

// Read returns how long the host has been awake since the start, and how long asleep. Neither goes back.
func (s *Stopwatch) Read() (awake, slept time.Duration) {
	last := s.last.Load()
	awake, wall := s.clocks.Now()
	if (wall - awake - last.wallLead).Abs() >= leastStep {
		// In this order, a delay between the readings cannot pass for sleep.
		sinceBoot := s.clocks.SinceBoot()
		awake, wall = s.clocks.Now()
		next := &look{wall - awake, max(last.slept, sinceBoot-awake-s.bootLead)}
		if !s.last.CompareAndSwap(last, next) {
			return s.Read()
		}
		last = next
	}
	return awake - s.began, last.slept
}

type system struct{ start time.Time }

// System returns this host's clocks.
func System() Clocks { return system{time.Now()} }

func (s system) Now() (awake, wall time.Duration) {
	now := time.Now()
	return now.Sub(s.start), time.Duration(now.UnixNano())
}
