package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// See journal/bugs/force-from-backup-ignores-newer-folder.md.
func TestAForceFromAnOlderBackupKeepsThePostsInDamagedFolders(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, survivor := c.Peers[0], c.Leader(0)
	sendSurely(t, peer, "talk", "1", "backed up")
	backup := mustBackUp(t, c, survivor)
	sendSurely(t, peer, "talk", "2", "later")
	regretted := sendSurely(t, peer, "talk", "3", "regretted")
	cluster.Eventually(t, func() error { return peer.Client.Delete(patient(t), "talk", regretted.ID) })
	sendSurely(t, peer, "talk", "4", "last")
	eachNode(c.Nodes(), (*cluster.Node).Kill)
	for _, bridge := range c.Bridges {
		must(os.Rename(bridge.Dir+"/db", bridge.Dir+"/damaged-1"))
	}
	must(os.CopyFS(survivor.Dir+"/db", os.DirFS(backup+"/db")))
	eachNode(c.Bridges, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", survivor.Name, "--yes")
	wantText(t, recoverIn(c, "--yes"), "saved 2 stranded posts")
	var texts []string
	for message, err := range c.Open(c.Options("reader")).History(patient(t), shardline.Query{Channel: "talk"}).Messages() {
		if must(err); len(message.Payload) > 0 {
			texts = append(texts, string(message.Payload))
		}
	}
	if got := strings.Join(texts, ", "); got != "backed up, later, last" {
		t.Errorf("the history has %s", got)
	}
}
