package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/e2e/cluster"
)

// Under the old map they would give new messages the numbers of lost ones, and tell nobody.
func TestRestoredBackupsWaitToBeForced(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
	backups := t.TempDir()
	for _, bridge := range c.Bridges {
		cluster.Run(t, "backup", "--admin", bridge.Admin, "--key", filepath.Join(c.Dir, "config", bridge.Name+".pem"), filepath.Join(backups, bridge.Name))
	}
	cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "lost", nil))
	survivor := c.Leader(0)
	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
	}
	for _, bridge := range c.Bridges {
		must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(backups, bridge.Name))))
		bridge.Launch()
	}
	cluster.Eventually(t, func() error {
		if status := cluster.Try(t, "", "status", "--dir", c.Dir).Stdout; !strings.Contains(status, "new, empty or restored") {
			return fmt.Errorf("no seat asks for an operator:\n%s", status)
		}
		return nil
	})

	cluster.Run(t, "network", "force", "all", "--survivor", survivor.Name, "--dir", c.Dir, "--yes")
	c.AwaitHealthy()
	if post := ledger.Post(c.Peers[0], "talk"); post.Ack.Seq != 2 || post.Ack.ID.Epoch() != 1 {
		t.Errorf("the first post after the restore got %+v", post.Ack)
	}
}
