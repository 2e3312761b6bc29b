package localnet

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// ChildAttributes give a process a group of its own, and end it with its parent.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// EndWithGoRun has this process sent SIGTERM when its parent dies, if that is the go command, which
// passes no signal on. Any other parent may be a shell that has put it in the background and left.
func EndWithGoRun() error {
	if parent, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", os.Getppid())); filepath.Base(parent) != "go" {
		return nil
	}
	return unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(syscall.SIGTERM), 0, 0, 0)
}
