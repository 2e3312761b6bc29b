//go:build unix

package localnet

import (
	"os"
	"syscall"
)

// interrupt asks a process to end, and wakes it if it is paused.
func interrupt(process *os.Process) {
	_ = process.Signal(syscall.SIGINT)
	_ = process.Signal(syscall.SIGCONT)
}
