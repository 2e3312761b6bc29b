package e2e

import (
	"fmt"
	"net/url"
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

// The bridges that a force has unseated never hear of it while its new seats are out of reach.
func TestReconcileDoesNotDropAForceThatHasRun(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	unseated, seats := c.Bridges[1:3], []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	eachNode(unseated, (*cluster.Node).Kill)
	c.Operate("network", "force", "0", "--survivor", seats[0].Name, "--replace", unseated[0].Name+"=one", "--replace", unseated[1].Name+"=other", "--yes")
	eachNode(seats, (*cluster.Node).AwaitReady)
	ledger.Post(c.Peers[0], "talk")
	c.Peers[0].Kill()
	eachNode(seats, (*cluster.Node).Kill)
	unseated[0].Launch()
	awaitFault(t, c, "no bridge that answers")
	wantFailure(t, networkIn(t, c.Dir, "reconcile", "--yes"), "may have begun")
	if c.Map().Shards[0].Epoch != 1 {
		t.Fatal("the folder has lost the force")
	}
	gone := copyOfFolder(t, c)
	wantText(t, networkIn(t, gone, "reconcile", "--keep", unseated[0].Name, "--yes").Stdout, "may have begun", "repeat your change")
	eachNode(append(seats, unseated[1]), (*cluster.Node).Launch)
	c.AwaitHealthy()
	c.Peers[0].Start()
	ledger.Check(c.Peers...)
}

// saveBehindAPendingForce signs a force from bridge-0 while all bridges are down. The other two then save a post, and stop.
func saveBehindAPendingForce(t *testing.T, c *cluster.Cluster, flags ...string) {
	c.AwaitHealthy()
	ledger := cluster.NewLedger(t)
	ledger.Post(c.Peers[0], "talk")
	eachNode(c.Bridges, (*cluster.Node).Kill)
	c.Operate(append([]string{"network", "force", "0", "--survivor", "bridge-0", "--yes"}, flags...)...)
	eachNode(c.Bridges[:3], (*cluster.Node).Launch)
	eachNode(c.Bridges[:3], (*cluster.Node).AwaitReady)
	c.Bridges[0].Kill()
	ledger.Post(c.Peers[0], "talk")
	eachNode(c.Bridges[1:3], (*cluster.Node).Kill)
	eachNode(c.Bridges, c.CopyMapTo)
}

func TestAForceThatIsCopiedByHandWaitsForALaterCopyThatItNeverSaw(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	saveBehindAPendingForce(t, c)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	awaitStall(t, c, "holds a later copy than the survivor")
	c.Operate("network", "force", "0", "--survivor", "bridge-1,bridge-2", "--yes")
	c.AwaitHealthy()
	if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}}); len(history) != 2 {
		t.Errorf("the shard goes on with %d of 2 saved messages", len(history))
	}
}

func TestAForceThatIsCopiedByHandWaitsForALaterCopyOnABridgeThatItUnseats(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	seats := []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	saveBehindAPendingForce(t, c, "--replace", "bridge-1=one,bridge-2=other")
	for _, unseated := range c.Bridges[1:3] {
		unseated.Launch()
		cluster.Eventually(t, func() error { _, err := unseated.Get("/livez"); return err })
	}
	eachNode(seats, (*cluster.Node).Launch)
	awaitStall(t, c, "has lost its seat and holds a later copy")
	c.Operate("network", "force", "0", "--survivor", "bridge-1,bridge-2", "--move", "0:one=bridge-1", "--move", "0:other=bridge-2", "--yes")
	c.AwaitHealthy()
	cluster.Eventually(t, func() error { _, err := c.Peers[0].Client.Heads(patient(t), "talk"); return err })
	if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}}); len(history) != 2 {
		t.Errorf("the shard goes on with %d of 2 saved messages", len(history))
	}
}

func TestAForceThatIsCopiedByHandLosesNothingOfTheStoppedBridgesThatItUnseats(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	seats := []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	saveBehindAPendingForce(t, c, "--replace", "bridge-1=one,bridge-2=other")
	eachNode(seats, (*cluster.Node).Launch)
	eachNode(seats, (*cluster.Node).AwaitReady)
	eachNode(c.Bridges[1:3], (*cluster.Node).Launch)
	c.AwaitHealthy()
	cluster.Eventually(t, func() error { _, err := c.Peers[0].Client.Heads(patient(t), "talk"); return err })
	var bug error
	if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}}); len(history) < 2 {
		bug = fmt.Errorf("the shard goes on with %d of 2 saved messages", len(history))
	}
	expectedToFail(t, "operator-pending-force-goes-out-with-minority.md", bug)
}
