//go:build !linux && !darwin

package uptime

import "time"

// SinceBoot shows no sleep beyond what Go's own clock counts.
func (s system) SinceBoot() time.Duration { return time.Since(s.start) }
