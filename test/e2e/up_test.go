package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/slow"
)

// This is the one network of real processes among the quick tests.
func TestUpPrintsCommandsThatWorkAndReportsDeaths(t *testing.T) {
	t.Setenv(slow.Variable, "1")
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	if info := cluster.Must(os.Stat(filepath.Join(c.Dir, localnet.NodesFile))); info.Mode().Perm() != 0o600 {
		t.Errorf("nodes.json has mode %v", info.Mode())
	}
	cluster.Eventually(t, func() error { return containing(c.Output(), "Ctrl-C") })
	var transcript string
	for _, command := range regexp.MustCompile(`(?m)^  \S+ (send|history|status) .*$`).FindAllString(c.Output(), -1) {
		result := cluster.TryProgram(t, "", "sh", "-c", command)
		if transcript += result.Stdout; result.Err != nil {
			t.Errorf("%s: %v\n%s", command, result.Err, result.Stderr)
		}
	}
	wantText(t, transcript, "saved general #1", "<peer-0> Hello, Commonhall", "bridge-2")
	page, err := http.Get(regexp.MustCompile(`http://\S+`).FindString(c.Output()))
	must(err)
	defer page.Body.Close()
	wantText(t, strings.ToLower(string(cluster.Must(io.ReadAll(page.Body)))), "<html")

	wantFailure(t, cluster.Try(t, "", "up", "--dir", c.Dir), "in use by another")
	ledger := cluster.NewLedger(t)
	for _, node := range []*cluster.Node{c.Bridges[0], c.Peers[0]} {
		node.Kill()
		cluster.Eventually(t, func() error { return containing(c.Output(), fmt.Sprintf("%s (pid %d) has died", node.Name, node.PID)) })
		// Its folder holds nothing that it needs.
		node.Wipe()
		node.Start()
		ledger.Post(c.Peers[0], "after")
	}
	ledger.Check(c.Peers...)

	c.Stop()
	wantFailure(t, cluster.Try(t, "", "up", "--dir", c.Dir, "--shards", "5"), "holds a network of 2 shards")
	squatter := cluster.Must(net.Listen("tcp", c.Bridges[1].Address))
	defer squatter.Close()
	c.Start()
	ledger.Post(c.Peers[1], "after")
	ledger.Check(c.Peers...)
}

func TestUpRemovesAnEarlierListOfNodes(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Stop()
	list := filepath.Join(c.Dir, localnet.NodesFile)
	cluster.Must(os.Stat(list))
	// With a file in place of its folder a bridge cannot start, so no new list is written.
	c.Bridges[0].Wipe()
	cluster.WriteFile(c.Bridges[0].Dir, "")
	wantFailure(t, cluster.Try(t, "", "up", "--dir", c.Dir), c.Bridges[0].Name)
	if _, err := os.Stat(list); !os.IsNotExist(err) {
		t.Errorf("the list of an earlier run is still there: %v", err)
	}
}

func TestUpKeepsItsPeersFromARunningCopyOfItsFolder(t *testing.T) {
	t.Parallel()
	size, dir := cluster.Size{Shards: 1, Bridges: 3, Peers: 1}, filepath.Join(t.TempDir(), "copy")
	original := cluster.Up(t, size)
	original.Stop()
	must(exec.Command("cp", "-a", original.Dir, dir).Run())
	original.Start()
	duplicate := cluster.UpIn(t, dir, size)
	ledger := cluster.NewLedger(t)
	ledger.Post(duplicate.Peers[0], "club")
	if heads := cluster.Must(original.Peers[0].Client.Heads(patient(t), "club")); heads[0].Seq != 0 {
		t.Error("the copy's peer has posted in the original")
	}
	original.Stop()
	ledger.Check(duplicate.Peers[0])
}

func containing(text, part string) error {
	if !strings.Contains(text, part) {
		return fmt.Errorf("no %q in:\n%s", part, text)
	}
	return nil
}

func TestNodesEndWithGoRun(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a process of its parent's death")
	}
	dir := t.TempDir()
	goRun := cluster.Must(localnet.Launch([]string{"go", "run", "../../cmd/shardline", "up", "--dir", dir, "--peers", "1"}, filepath.Join(dir, "up.log")))
	defer goRun.Stop()
	var nodes []localnet.Node
	cluster.Eventually(t, func() (err error) {
		nodes, err = localnet.ReadNodes(dir)
		return err
	})
	must(syscall.Kill(goRun.PID(), syscall.SIGTERM))
	cluster.Eventually(t, func() error {
		for _, node := range nodes {
			if syscall.Kill(node.PID, 0) == nil {
				return fmt.Errorf("%s has outlived go run", node.Name)
			}
		}
		return nil
	})
}

func TestSendHistoryAndTail(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	const channel = "caf\u00e9 & friends/\x1b[2J"
	writer, reader := c.Peers[0], c.Peers[1]
	first := cluster.Run(t, "send", "--peer", writer.Dir, "--key", "k", channel, "red\x1b[31m\r\n\u009b\u202e", "words")
	if again := cluster.Run(t, "send", "--peer", writer.Dir, "--key", "k", channel, "red\x1b[31m\r\n\u009b\u202e words"); strings.Fields(again)[6] != strings.Fields(first)[6] {
		t.Errorf("a repeat printed %q after %q", again, first)
	}
	if result := cluster.Try(t, "\xff\x00", "send", "--peer", writer.Dir, channel); result.Err != nil {
		t.Fatal(result.Stderr)
	}

	log := filepath.Join(t.TempDir(), "tail.log")
	tail := cluster.Must(localnet.Launch([]string{cluster.Binary(t), "tail", "--peer", reader.Dir, "--after", "start", channel}, log))
	defer tail.Stop()
	tailed := func() string { return string(cluster.Must(os.ReadFile(log))) }
	cluster.Eventually(t, func() error { return containing(tailed(), "#2") })
	reader.Kill()
	cluster.Run(t, "send", "--peer", writer.Dir, channel, "while it was down")
	reader.Start()
	cluster.Eventually(t, func() error { return containing(tailed(), "while it was down") })

	history := cluster.Run(t, "history", "--peer", reader.Dir, "--since", "1h", channel)
	wantText(t, history, `red\x1b[31m\r\n\u009b\u202e words`, "[base64] /wA=", "caf\u00e9 & friends")
	messageLines := regexp.MustCompile(`(?m)^\d.*\n`).FindAllString(tailed(), -1)
	if strings.Join(messageLines, "") != history || len(messageLines) != 3 || strings.ContainsAny(first+history+tailed(), "\x1b\r\u009b\u202e") {
		t.Errorf("want the same three lines, with no control character, from tail:\n%q\nand history:\n%q", tailed(), history)
	}
	newest := cluster.Run(t, "history", "--peer", reader.Dir, "--json", "--order", "desc", "--limit", "1", channel)
	if messages, _ := cluster.History(t, reader, url.Values{"channel": {channel}}); strings.Count(newest, "\n") != 1 || !strings.Contains(newest, messages[2].ID.String()) {
		t.Errorf("the newest message is %+v, not %s", messages[2], newest)
	}
}
