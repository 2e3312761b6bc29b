// Package launch is how every rig runs real processes. It builds the programs, starts them so that none
// outlives its parent, brings up a local network, and asks, freezes and times its nodes.
package launch

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
)

const (
	// stopTime is how long a process gets to clean up, and freezeTime how long its threads get to stop.
	stopTime   = 20 * time.Second
	freezeTime = time.Minute
)

// Command prepares a process that is asked to stop when ctx ends.
func Command(ctx context.Context, path string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, args...)
	command.SysProcAttr, command.WaitDelay = localnet.ChildAttributes(), stopTime
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// Freeze stops a process, whose connections stay open. On a busy machine its threads can run on well
// after the signal, so Freeze waits for them where /proc shows them.
func Freeze(pid int) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(freezeTime); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)); !slices.ContainsFunc(threads, runs) {
			return err
		}
	}
	return fmt.Errorf("process %d has not stopped in %v", pid, freezeTime)
}

func runs(thread string) bool {
	status, err := os.ReadFile(thread)
	return err == nil && !bytes.Contains(status, []byte("\nState:\tT"))
}
