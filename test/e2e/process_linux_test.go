package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/launch"
)

// restartLoggingTo starts a node again with another standard error, and returns its end.
func restartLoggingTo(t *testing.T, node *cluster.Node, log *os.File) (outcome func() error) {
	node.Kill()
	cmd := launch.Command(t.Context(), node.Argv[0], append(node.Argv[1:], "--log-level=debug")...)
	cmd.Stderr = log
	must(cmd.Start())
	node.PID = cmd.Process.Pid
	outcome = sync.OnceValue(cmd.Wait)
	go func() { _ = outcome() }()
	t.Cleanup(func() { _ = outcome() })
	return outcome
}

func TestNothingThatHappensToItsLogStopsANode(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	ledger := cluster.NewLedger(t)
	for _, fault := range []string{"is full", "has no reader"} {
		reader, writer, err := os.Pipe()
		must(err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		if fault == "is full" {
			must(writer.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)))
			_, _ = writer.Write(make([]byte, 1<<20))
		} else {
			must(reader.Close())
		}
		for _, node := range []*cluster.Node{c.Bridges[0], c.Peers[0]} {
			outcome := restartLoggingTo(t, node, writer)
			node.AwaitReady()
			c.Bridges[2].Pause()
			ledger.Post(c.Peers[0], "talk")
			c.Bridges[2].Resume()
			node.Interrupt()
			if err := outcome(); err != nil {
				t.Errorf("%s, whose log's pipe %s, ended with %v", node.Name, fault, err)
			}
			node.Start()
		}
	}
	ledger.Check(c.Peers...)
}

func TestSIGHUPDrainsABridge(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	leader := c.Leader(0)
	leader.Signal(syscall.SIGHUP)
	cluster.Eventually(t, func() error { return containing(c.Output(), "has died") })
	wantText(t, c.Output(), "exit status 0")
	wantText(t, string(cluster.Must(os.ReadFile(leader.Log))), "msg=stopping")
}

func TestUpLeavesAFolderAloneWhileANodeOfItRuns(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Stop()
	files := func() (all []byte) {
		for _, name := range []string{localnet.NodesFile, "local.json", "network.map"} {
			text, _ := os.ReadFile(filepath.Join(c.Dir, name))
			all = append(all, text...)
		}
		return all
	}
	before := files()
	c.Bridges[1].Launch()
	cluster.Eventually(t, func() error { _, err := c.Bridges[1].Get("/status"); return err })
	wantFailure(t, cluster.Try(t, "", "up", "--dir", c.Dir), "bridge-1 seems to be running")
	if !bytes.Equal(before, files()) {
		t.Error("up has changed the folder's nodes or ports")
	}
}

func TestTheAdminAddressTurnsAwayNamesThatAreNotItsOwn(t *testing.T) {
	t.Parallel()
	bridge := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3}).Bridges[0]
	status := func(host string) string {
		request := cluster.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, bridge.Admin+"/status", nil))
		request.Host = host
		answer, err := http.DefaultClient.Do(request)
		must(err)
		defer answer.Body.Close()
		return fmt.Sprint(answer.StatusCode)
	}
	if got := status("page.example:7401") + status("localhost") + status("[::1]:7401") + status("bridge-0"); got != "403200200200" {
		t.Fatalf("the statuses are %s", got)
	}
	bridge.Kill()
	bridge.Argv = append(bridge.Argv, "--admin-name=Page.example")
	bridge.Start()
	wantText(t, status("page.example.:7401"), "200")
}
