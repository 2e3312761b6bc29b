//go:build unix && !linux

package localnet

import "syscall"

// ChildAttributes give a process a group of its own.
func ChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// EndWithGoRun does nothing: only Linux tells a process of its parent's death.
func EndWithGoRun() error { return nil }
