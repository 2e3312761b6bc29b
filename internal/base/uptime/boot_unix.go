//go:build linux || darwin

package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

func (system) SinceBoot() time.Duration {
	var t unix.Timespec
	// A failure leaves zero, which shows no sleep.
	_ = unix.ClockGettime(bootClock, &t)
	return time.Duration(t.Nano())
}
