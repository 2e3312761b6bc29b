// Package child starts processes that never outlive their parent, and reads their CPU clocks.
package child

import (
	"context"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Command prepares a process that is asked to stop when ctx ends, or when this process dies.
func Command(ctx context.Context, path string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, args...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 20 * time.Second
	return command
}

// CPU returns the user and system time of a running process, far finer than the ticks in /proc.
func CPU(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) makes.
	clock := int32(^pid<<3 | 2)
	var used unix.Timespec
	err := unix.ClockGettime(clock, &used)
	return time.Duration(used.Nano()), err
}
