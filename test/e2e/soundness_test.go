package e2e

import (
	"testing"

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
