package cluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/launch"
)

// Node is one process of a Cluster. Its methods that can fail the test belong on the test's goroutine.
type Node struct {
	localnet.Node
	// Client is a peer's HTTP API.
	Client apiclient.Client

	t testing.TB
	// restarted is set while the process is the test's child, and not that of `up`.
	restarted *localnet.Process
}

// Signal sends the process a signal.
func (n *Node) Signal(signal syscall.Signal) {
	n.t.Helper()
	if err := syscall.Kill(n.PID, signal); err != nil {
		n.t.Fatalf("%v for %s: %v", signal, n.Name, err)
	}
}

// Running reports whether the process exists.
func (n *Node) Running() bool { return syscall.Kill(n.PID, 0) == nil }

func (n *Node) end(signal syscall.Signal) {
	n.t.Helper()
	n.Signal(signal)
	Eventually(n.t, func() error {
		if n.Running() {
			return fmt.Errorf("%s has outlived %v", n.Name, signal)
		}
		return nil
	})
}

// Kill crashes the process, and waits until it has gone.
func (n *Node) Kill() { n.t.Helper(); n.end(syscall.SIGKILL) }

// Terminate stops the process as a service manager does, and waits until it has gone.
func (n *Node) Terminate() { n.t.Helper(); n.end(syscall.SIGTERM) }

// Interrupt stops the process as Ctrl-C does, and waits until it has gone.
func (n *Node) Interrupt() { n.t.Helper(); n.end(syscall.SIGINT) }

// Pause freezes the process. Its connections stay open.
func (n *Node) Pause() {
	n.t.Helper()
	if err := launch.Freeze(n.PID); err != nil {
		n.t.Fatalf("pausing %s: %v", n.Name, err)
	}
}

// Resume wakes a paused process.
func (n *Node) Resume() { n.t.Helper(); n.Signal(syscall.SIGCONT) }

// Wipe deletes the folder of a node that is not running.
func (n *Node) Wipe() { Must(0, os.RemoveAll(n.Dir)) }

// Launch runs the node's argv again, and does not wait for it.
func (n *Node) Launch() {
	n.restarted = Must(localnet.Launch(n.Argv, n.Log))
	n.PID = n.restarted.PID()
}

// StartHeld runs a bridge with --hold, and waits until it answers.
func (n *Node) StartHeld() {
	n.t.Helper()
	n.restarted = Must(localnet.Launch(append(slices.Clip(n.Argv), "--hold"), n.Log))
	n.PID = n.restarted.PID()
	n.AwaitAnswer()
}

// AwaitAnswer waits until a bridge answers, ready or not.
func (n *Node) AwaitAnswer() {
	n.t.Helper()
	Eventually(n.t, func() error {
		_, err := n.Get("/status")
		return err
	})
}

// Start is Launch, then AwaitReady.
func (n *Node) Start() {
	n.t.Helper()
	n.Launch()
	n.AwaitReady()
}

// AwaitReady waits until a bridge is cleared in all its shards, a gateway is ready, or a peer has a bridge.
func (n *Node) AwaitReady() {
	n.t.Helper()
	Eventually(n.t, func() error {
		if !n.Running() {
			n.t.Fatalf("%s has ended before it was ready", n.Name)
		}
		ctx, cancel := context.WithTimeout(context.Background(), Patience)
		defer cancel()
		if n.Role != localnet.RolePeer {
			_, err := n.Get("/readyz")
			return err
		}
		status, err := n.Client.Status(ctx)
		if err == nil && status.State == shardline.StateConnecting {
			return fmt.Errorf("%s has no bridge", n.Name)
		}
		return err
	})
}

// Get returns the body of a page at a bridge's admin address.
func (n *Node) Get(path string) (string, error) {
	body, err := launch.Ask(context.Background(), n.Node, http.MethodGet, path, nil)
	return string(body), err
}
