// Package meter measures how fast something has lately happened. It does no IO.
package meter

import (
	"math"
	"time"
)

// Rate is a sum that decays with a time constant of a second, so it settles at what is added a second.
// Its zero value is ready.
type Rate struct {
	sum float64
	at  time.Duration
}

// Add counts an amount.
func (r *Rate) Add(now time.Duration, amount int) { r.sum, r.at = r.decayed(now)+float64(amount), now }

// PerSecond returns what was added in about the last second.
func (r *Rate) PerSecond(now time.Duration) int { return int(r.decayed(now)) }

func (r *Rate) decayed(now time.Duration) float64 { return r.sum * math.Exp(-(now - r.at).Seconds()) }
