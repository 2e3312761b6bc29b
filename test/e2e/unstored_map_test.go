package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// By its old map it would expire messages for all three seats, and honour a dropped issuer.
func TestABridgeThatCannotStoreANewMapDoesNotGoOnByTheOld(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	c.Operate("network", "set", "--retention", "1h", "--yes")
	ledger.Post(c.Peers[0], "talk")
	sick := c.Leader(0)
	// No file can replace a folder, whoever runs the test.
	mapFile := filepath.Join(sick.Dir, "maps")
	must(errors.Join(os.Remove(mapFile), os.Mkdir(mapFile, 0o700)))
	c.Operate("network", "set", "--retention", "0")
	cluster.Eventually(t, func() error {
		if sick.Running() {
			return errors.New("the bridge still runs")
		}
		return nil
	})
	wantText(t, string(cluster.Must(os.ReadFile(sick.Log))), "cannot store map version")
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}
