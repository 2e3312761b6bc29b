package netmap

import (
	"cmp"
	"time"
)

// DefaultTick was chosen in journal/rounds.md.
const (
	DefaultTick = 400 * time.Millisecond
	minTick     = 50 * time.Millisecond
	maxTick     = time.Second
)

// Tick returns the time between a bridge's rounds.
func (l Limits) Tick() time.Duration {
	return cmp.Or(time.Duration(l.TickMs)*time.Millisecond, DefaultTick)
}

// NextTick returns the time of a bridge's first round after now, on its driver's clock. Each bridge
// has a phase of its own, so that bridges which start together do not all burst at once.
func (m *Map) NextTick(bridge string, now time.Duration) time.Duration {
	tick, phase := m.Limits.Tick(), time.Duration(0)
	if self := m.Named(bridge); self != nil {
		phase = time.Duration(self.Key.Hop() % uint64(tick))
	}
	return now + tick - (now+phase)%tick
}
