package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// Without the first post and without send keys, nothing shows which IDs the logged posts had.
// See journal/bugs/operator-cut-table-loses-posts-that-log-has.md.
func TestPostsThatOnlyTheLogOfADamagedCopyHasComeBackOnRequest(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, survivor := c.Peers[0], c.Leader(0)
	sendSurely(t, peer, "talk", "1", "in no log")
	// A purge drops the log.
	purged := sendSurely(t, peer, "aside", "key", "purged text")
	cluster.Eventually(t, func() error { return peer.Client.Delete(patient(t), "aside", purged.ID) })
	awaitOffTheDisks(t, c, "purged text")
	second := sendSurely(t, peer, "talk", "2", "only logged")
	sendSurely(t, peer, "talk", "3", "logged last")
	survivor.Terminate()
	peer.Kill()
	for _, bridge := range c.Bridges {
		if bridge != survivor {
			bridge.Kill()
			bridge.Wipe()
		}
	}
	survivor.StartHeld() // Opening turns the write-ahead log into tables.
	survivor.Terminate()
	for _, name := range cluster.Must(filepath.Glob(survivor.Dir + "/db/0*")) {
		if data := cluster.Must(os.ReadFile(name)); bytes.Contains(data, second.ID[:]) || bytes.Contains(data, []byte("in no log")) {
			must(os.Remove(name))
		}
	}
	eachNode(c.Bridges, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", survivor.Name, "--empty", "--yes")
	wantText(t, recoverIn(c, "--yes"), "doubtful")
	wantNoText(t, c.Operate("export"), "only logged")
	wantText(t, recoverIn(c, "--yes", "--also", peer.Name), "saved 2 stranded posts")
	for _, text := range []string{"only logged", "logged last"} {
		wantText(t, c.Operate("export"), text)
	}
	author := c.Open(c.Options(peer.Name))
	var firstIDs []shardline.ID
	for message, err := range author.History(patient(t), shardline.Query{Channel: "talk"}).Messages() {
		if must(err); !message.FirstID.IsZero() {
			firstIDs = append(firstIDs, message.FirstID)
		}
	}
	cluster.Must(author.Delete(patient(t), "talk", firstIDs[0]))
	wantNoText(t, c.Operate("export"), "only logged")
	wantText(t, c.Operate("export"), "logged last")
}
