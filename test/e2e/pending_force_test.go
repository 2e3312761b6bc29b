package e2e

import (
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAForceThatReachedNoBridgeDoesNotGoOutUnasked(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	eachNode(c.Bridges, (*cluster.Node).Kill)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--yes")
	eachNode(c.Bridges, (*cluster.Node).Launch)
	eachNode(c.Bridges, (*cluster.Node).AwaitReady)
	ledger := cluster.NewLedger(t)
	ledger.Post(c.Peers[0], c.Channels("club")[0])
	for _, command := range [][]string{{"publish"}, {"publish", "--yes"}, {"force", "1", "--survivor", "bridge-1", "--yes"}} {
		wantFailure(t, cluster.Try(t, "", append(append([]string{"network"}, command...), "--dir", c.Dir)...), "force of shard 0")
	}
	c.Operate("network", "force", "0", "--survivor", "bridge-1", "--yes")
	c.AwaitHealthy()
}
