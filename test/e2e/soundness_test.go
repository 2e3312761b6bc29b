package e2e

import (
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestTheCheckFailsWhileBridgesThatShareNoShardAreCutApart(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	spare := c.AddBridge("spare")
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	// Its feed finds another seat, so only the link itself is missing.
	c.Cut(spare, cluster.Cut{Mute: true, Deaf: true, Bridges: 1})
	awaitFault(t, c, c.Bridges[0].Name+" has no link to spare")
	wantFailure(t, networkIn(t, c.Dir, "move", "0", c.Bridges[1].Name, spare.Name), "has no link to")
	c.Cut(spare, cluster.Cut{Bridges: 1})
	c.AwaitHealthy()
}

func TestAChangeThatReachedNoBridgeIsFinishedOrDroppedOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	leaving, staying, spare := c.Bridges[0], c.Bridges[1], c.AddBridge("spare")
	c.AwaitHealthy()
	inForce := c.Map().Signed
	pending := signAlone(c.Dir, operate.Replace(leaving.Name, spare.Name)).Signed
	for _, command := range [][]string{{"check"}, {"rebalance"}, {"replace", leaving.Name, spare.Name}, {"set", "--tick-ms", "300"}} {
		wantFailure(t, networkIn(t, c.Dir, command...), "network publish")
	}
	staying.Kill()
	wantFailure(t, networkIn(t, c.Dir, "publish"), staying.Name+" does not answer")
	wantFailure(t, networkIn(t, c.Dir, "reconcile"), "--yes")
	if ledger.Post(c.Peers[0], "talk"); c.Map().Signed != pending {
		t.Fatal("a command that was refused has changed the folder's map")
	}
	c.Operate("network", "reconcile", "--yes")
	if dropped := cluster.Must(operate.ReadMap(filepath.Join(c.Dir, "network.map.dropped"))); c.Map().Signed != inForce || dropped.Signed != pending {
		t.Fatal("the folder has not gone back to the bridges' map, with a copy of its own")
	}

	staying.Start()
	c.AwaitHealthy()
	signAlone(c.Dir, operate.Replace(leaving.Name, spare.Name))
	wantText(t, c.Operate("network", "publish"), "spare has taken over")
	ledger.Check(c.Peers...)
}
