package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func awaitStatus(t *testing.T, c *cluster.Cluster, words string, shown bool) {
	t.Helper()
	cluster.Eventually(t, func() error {
		if status := c.Operate("status"); strings.Contains(status, words) != shown {
			return fmt.Errorf("%q should be shown: %t\n%s", words, shown, status)
		}
		return nil
	})
}

// It follows "A bridge is down" in docs/runbooks.md.
func TestADeadBridgeNeedsOnlyRoomAndTheCommandsFollowItsHealing(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	c.AwaitHealthy()
	c.Operate("network", "set", "--heal-after", "10s")
	dead := c.Bridges[0]
	dead.Kill()
	awaitStatus(t, c, "healing: shard 1: the seat of bridge-0 is vacant, and no other bridge can take a seat", true)
	wantText(t, cluster.Must(c.Bridges[1].Get("/metrics")), "shardline_healing_vacant_seats 2")
	heir := c.AddBridge("heir")
	awaitStatus(t, c, "healing:", false)
	c.Operate("network", "remove", dead.Name)
	c.AwaitHealthy()
	if seats := c.Map().ShardsOf(heir.Name); len(seats) != 2 {
		t.Fatalf("the map gives the heir the shards %v", seats)
	}

	chosen := c.AddBridge("chosen")
	c.Operate("network", "move", "0", heir.Name, chosen.Name)
	c.AwaitHealthy()
	survey := cluster.Must(c.Network().Survey(t.Context(), ""))
	if holders := survey.Holders(c.Map(), 0); !slices.Contains(holders[:], chosen.Name) || slices.Contains(holders[:], heir.Name) {
		t.Fatalf("shard 0 has the holders %q", holders)
	}
	// Both newcomers now have to count toward every quorum.
	c.Bridges[1].Kill()
	ledger.AwaitPosts(20)
	stop()
	ledger.Check(c.Peers...)
}
