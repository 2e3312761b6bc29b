package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/rig/launch"
)

// node is a bridge's, a gateway's or a peer's process.
type node struct {
	localnet.Node
	process *localnet.Process
	// conditions is nil for the plain shardline command.
	conditions *fault.Conditions
}

func (n *node) launch(flags ...string) {
	argv := slices.Concat(n.Argv, flags)
	if n.conditions != nil {
		argv = append(argv, "--conditions="+string(need(json.Marshal(n.conditions))))
	}
	n.process = need(localnet.Launch(argv, n.Log))
}

func (n *node) ended() bool {
	select {
	case <-n.process.Ended:
		return true
	default:
		return false
	}
}

// alive fails the scenario if the process has ended by itself.
func (n *node) alive() {
	if n.ended() {
		outcome := n.process.Outcome()
		n.process = nil
		must(fmt.Errorf("%s ended by itself: %s", n.Name, outcome))
	}
}

func (n *node) signal(signal syscall.Signal) {
	n.alive()
	if signal == syscall.SIGSTOP {
		must(launch.Freeze(n.process.PID()))
		return
	}
	must(syscall.Kill(n.process.PID(), signal))
}

func (n *node) stop(signal syscall.Signal) {
	if n.process != nil {
		n.signal(signal)
		<-n.process.Ended
		n.process = nil
	}
}

func (n *node) kill() { n.stop(syscall.SIGKILL) }

// discard ends a process that had a right to end by itself.
func (n *node) discard() {
	n.process.Stop()
	n.process = nil
}

func (n *node) wipe() { must(os.RemoveAll(n.Dir)) }

// keepCopy copies the folder of a node that is not running, and returns the function that puts it back.
func (n *node) keepCopy() (putBack func()) {
	kept := need(os.MkdirTemp(filepath.Dir(n.Dir), "old-"))
	must(os.CopyFS(kept, os.DirFS(n.Dir)))
	return func() {
		n.wipe()
		must(os.Rename(kept, n.Dir))
	}
}

func (n *node) set(conditions fault.Conditions) {
	n.alive()
	conditions.RoundTrip = n.conditions.RoundTrip
	n.conditions = &conditions
	need(n.ask(http.MethodPost, fault.ConditionsPath, need(json.Marshal(conditions))))
}

func (n *node) ask(method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return launch.Ask(ctx, n.Node, method, path, body)
}

func (n *node) ready() error {
	path := "/readyz"
	if n.Role == localnet.RolePeer {
		path = "/v1/status"
	}
	_, err := n.ask(http.MethodGet, path, nil)
	return err
}

func awaitReady(nodes ...*node) {
	for _, n := range nodes {
		await(n.Name+" to be ready", func() error {
			n.alive()
			return n.ready()
		})
	}
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.launch()
	}
	awaitReady(nodes...)
}

type seatStatus struct {
	Shard   uint32
	Leader  string
	Members int
	Cleared bool
	Holders []string
}

type bridgeStatus struct {
	Name       string
	MapVersion uint64 `json:"map_version"`
	Shards     []seatStatus
	// Only a gateway has Peers.
	Peers    int
	Counters struct {
		LoadBytes uint64 `json:"load_bytes"`
		PressedMs uint64 `json:"pressed_ms"`
	}
}

func (n *node) status() (status bridgeStatus, err error) {
	text, err := n.ask(http.MethodGet, "/status", nil)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(text, &status)
}

func (n *node) awaitMapAfter(version uint64) {
	await(n.Name+" to have the new map", func() error {
		status, err := n.status()
		if err == nil && status.MapVersion <= version {
			err = fmt.Errorf("it has version %d", status.MapVersion)
		}
		return err
	})
}

func (s bridgeStatus) leads() bool {
	return slices.ContainsFunc(s.Shards, func(seat seatStatus) bool { return seat.Leader == s.Name })
}

func (s bridgeStatus) hasPeers() bool {
	return slices.ContainsFunc(s.Shards, func(seat seatStatus) bool { return seat.Members > 0 })
}
