package localnet

import (
	"os"
	"syscall"
)

// ChildAttributes give a process a group of its own.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

// EndWithGoRun does nothing: only Linux tells a process of its parent's death.
func EndWithGoRun() error { return nil }

// interrupt kills the process, since Windows has no signal that asks one to end. A node loses nothing by that.
func interrupt(process *os.Process) { _ = process.Kill() }
