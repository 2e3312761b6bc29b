package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/e2e/cluster"
	"github.com/shardline/shardline/internal/httpapi"
)

// Under the old map they would give new messages the numbers of lost ones, and tell nobody.
func TestRestoredBackupsWaitToBeForcedAndResetWhoeverIsAhead(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	kept := ledger.Post(c.Peers[0], "talk").Ack
	ledger.Check(c.Peers...)
	backups := t.TempDir()
	for _, bridge := range c.Bridges {
		cluster.Run(t, "backup", "--admin", bridge.Admin, "--key", filepath.Join(c.Dir, "config", bridge.Name+".pem"), filepath.Join(backups, bridge.Name))
	}
	lost := cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "lost", nil))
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

	for after, wantResets := range map[shardline.ID]int{kept.ID: 0, lost.ID: 1} {
		reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {after.String()}})
		awaitDeliveries(t, reader, 1)
		resets := reader.Notices(httpapi.EventReset)
		if len(resets) != wantResets || wantResets > 0 && resets[0].Cursor.Seq != 1 || reader.Deliveries()[0].Seq != 2 {
			t.Errorf("after #%d: want %d resets to #1 and then #2, got %+v and %+v", after.Seq(), wantResets, resets, reader.Deliveries())
		}
	}
}
