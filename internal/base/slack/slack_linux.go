// Package slack lets the kernel serve a process's timers together.
package slack

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack saves a bridge up to a fifth of its processor time in wake-ups: see journal/the-door.md.
const timerSlack = time.Millisecond

// Loosen starts the program again with timer slack, unless it has that. Call it from the main
// package's init, which runs on the first thread. A thread may set only its own slack, and the
// runtime has started others by then, but all threads of the next program inherit it.
func Loosen() {
	now, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	// A real-time thread has no slack, and can get none.
	if err != nil || now == 0 || time.Duration(now) >= timerSlack {
		return
	}
	if program, err := os.Executable(); err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		// If this fails the program runs on as it is.
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}
