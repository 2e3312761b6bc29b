package e2e

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAKilledFollowingBackupThatHasLostItsLogSaysSo(t *testing.T) {
	t.Parallel()
	const word = "which it had reported as saved"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	follower := newFollower(t, c, "--tail")
	for _, text := range []string{"in a table", "only in the log"} {
		sendSurely(t, c.Peers[0], "club", text, text)
		follower.Start()
		if awaitFollowed(t, follower); text == "in a table" {
			follower.Terminate()
		}
	}
	follower.Kill()
	for _, log := range cluster.Must(filepath.Glob(follower.Dir + "/db/*.log")) {
		must(os.Remove(log))
	}
	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(follower.Dir)))
	}
	wantFailure(t, cluster.TryProgram(t, "", follower.Argv...), word)

	loseNotes(c, c.Bridges...)
	startWithTheMap(c)
	survivor := c.Bridges[0]
	c.Operate("network", "force", "0", "--survivor", survivor.Name, "--empty", "--yes")
	c.AwaitHealthy()
	if log := cluster.Must(os.ReadFile(survivor.Log)); !strings.Contains(string(log), word) {
		t.Errorf("the restore has logged %s", log)
	}
	history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
	wantText(t, outline(history), "in a table")
}
