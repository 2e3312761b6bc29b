package node

import (
	"context"
	"time"
)

// Clock fixes the trace's zero.
type Clock struct {
	// ZeroUnixMS is by the clock of bridge 0.
	ZeroUnixMS int64
	// Behind is how far this machine's clock is behind that one.
	Behind time.Duration
}

// Stopwatch reads the trace's clock from the monotonic one.
type Stopwatch struct {
	Clock
	zero time.Time
}

// Start returns a stopwatch for the clock.
func (c Clock) Start() *Stopwatch {
	now := time.Now()
	return &Stopwatch{c, now.Add(time.UnixMilli(c.ZeroUnixMS).Sub(now) - c.Behind)}
}

// NowUS returns the trace's time in microseconds.
func (s *Stopwatch) NowUS() int64 { return time.Since(s.zero).Microseconds() }

// Now returns the trace's time in milliseconds.
func (s *Stopwatch) Now() int64 { return time.Since(s.zero).Milliseconds() }

// Until returns how long it is until a time of the trace.
func (s *Stopwatch) Until(ms int64) time.Duration {
	return time.Until(s.zero.Add(time.Duration(ms) * time.Millisecond))
}

func (s *Stopwatch) atUS(us int64) time.Time { return s.zero.Add(time.Duration(us) * time.Microsecond) }

// Wall converts a time of the trace to the bridges' wall time.
func (c Clock) Wall(ms int64) time.Time { return time.UnixMilli(c.ZeroUnixMS + ms) }

// Of is the inverse of Wall.
func (c Clock) Of(wall time.Time) int64 { return wall.UnixMilli() - c.ZeroUnixMS }

// Sleep returns the context's error if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
