package netmap

import (
	"cmp"
	"fmt"
	"time"
)

// DefaultHealAfter outlasts the reboot of a host.
const (
	DefaultHealAfter = 10 * time.Minute
	minHealAfter     = 10 * time.Second
)

// HealAfter returns how long a seat stays vacant before another bridge gets it, or 0 if healing is off.
func (l Limits) HealAfter() time.Duration {
	if l.HealAfterSeconds < 0 {
		return 0
	}
	return cmp.Or(time.Duration(min(l.HealAfterSeconds, longestSeconds))*time.Second, DefaultHealAfter)
}

// SetHealAfter takes what HealAfter is to return.
func (l *Limits) SetHealAfter(wait time.Duration) error {
	if wait != 0 && wait < minHealAfter {
		return fmt.Errorf("--heal-after must be at least %v, or 0 to turn healing off", minHealAfter)
	}
	l.HealAfterSeconds = cmp.Or(int64(wait.Seconds()), -1)
	return nil
}
