package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestStatusAndTheCheckNameABridgeThatHasATwin(t *testing.T) {
	t.Parallel()
	c, dir := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t.TempDir()
	c.AwaitHealthy()
	leader := c.Leader(0)
	cluster.WriteFile(filepath.Join(dir, "network.map"), c.Map().Signed)
	twin := c.Outsider(localnet.Node{Name: "twin", Log: filepath.Join(dir, "twin.log"), Argv: []string{
		cluster.Binary(t), "bridge", "--dir", filepath.Join(dir, "data"), "--key", filepath.Join(c.Dir, "config", leader.Name+".pem"),
		"--map", filepath.Join(dir, "network.map"), "--listen", cluster.FreeAddress(t), "--admin", cluster.FreeAddress(t),
	}})
	twin.Launch()
	fault := leader.Name + " has a twin"
	cluster.Eventually(t, func() error { return containing(c.Operate("status"), fault) })
	cluster.Eventually(t, func() error { return containing(fmt.Sprint(networkIn(t, c.Dir, "check", "--wait", "0s")), fault) })
	twin.Kill()
	c.AwaitHealthy()

	leader.Kill()
	leader.Start()
	if status := c.Operate("status"); strings.Contains(status, "has a twin") {
		t.Errorf("a restart passes for a twin:\n%s", status)
	}
}
