package launch

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the user and system time of a running process, far finer than the ticks in /proc.
func CPU(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) makes.
	clock := int32(^pid<<3 | 2)
	var used unix.Timespec
	err := unix.ClockGettime(clock, &used)
	return time.Duration(used.Nano()), err
}
