package localnet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// stopTime is how long a node gets to close its files before it is killed.
const stopTime = 5 * time.Second

// Process is a running node.
type Process struct {
	cmd *exec.Cmd
	log string
	// Ended is closed once the process has exited.
	Ended chan struct{}
}

// Launch runs a command with its output appended to a log. The process has a group of its own, so
// that Ctrl-C reaches only its parent, and on Linux it cannot outlive that parent.
func Launch(argv []string, log string) (*Process, error) {
	output, err := os.OpenFile(log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, ChildAttributes()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, log: log, Ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait()
		close(p.Ended)
	}()
	return p, nil
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Stop ends the process without draining it, even if it is paused, and waits for that.
func (p *Process) Stop() {
	interrupt(p.cmd.Process)
	select {
	case <-p.Ended:
	case <-time.After(stopTime):
		_ = p.cmd.Process.Kill()
		<-p.Ended
	}
}

// Outcome says how a process that has ended did so, with its last words if it failed by itself.
func (p *Process) Outcome() string {
	state := p.cmd.ProcessState
	if state.ExitCode() <= 0 {
		return state.String()
	}
	log, _ := os.ReadFile(p.log)
	log = bytes.TrimSpace(log)
	return fmt.Sprintf("%s: %s", state, log[bytes.LastIndexByte(log, '\n')+1:])
}
