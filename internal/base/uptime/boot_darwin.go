package uptime

import "golang.org/x/sys/unix"

// Go itself uses another, which stops in a sleep.
const bootClock = unix.CLOCK_MONOTONIC
