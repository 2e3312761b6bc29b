package e2e

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// awaitVacated returns once no shard's record names any of the bridges.
func awaitVacated(t *testing.T, c *cluster.Cluster, dead ...*cluster.Node) {
	t.Helper()
	cluster.Eventually(t, func() error {
		survey, err := c.Network().Survey(t.Context(), "")
		for _, report := range survey {
			for shard := range uint32(len(c.Map().Shards)) {
				seat := report.Seat(shard)
				if seat != nil && slices.ContainsFunc(dead, func(b *cluster.Node) bool { return slices.Contains(seat.Holders[:], b.Name) }) {
					return fmt.Errorf("%s has the holders %q in shard %d", report.Name, seat.Holders, shard)
				}
			}
		}
		return err
	})
}

func TestBesideADeadBridgeEachOtherCanRestart(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	dead := c.Bridges[0]
	c.AwaitHealthy()
	dead.Kill()
	awaitVacated(t, c, dead)
	wantText(t, c.Operate("status"), "(vacant)")
	wantText(t, c.Operate("status"), "to be seated: "+dead.Name)
	for _, restarted := range [][]*cluster.Node{c.Bridges[1:2], c.Bridges[2:]} {
		eachNode(restarted, (*cluster.Node).Kill)
		eachNode(restarted, (*cluster.Node).Launch)
		eachNode(restarted, (*cluster.Node).AwaitReady)
		ledger.AwaitPosts(20)
	}
	c.Operate("revoke", "mallory")
	// Both at once is a cold start, and only the vacated bridge could have a mark.
	eachNode(c.Bridges[1:], (*cluster.Node).Kill)
	eachNode(c.Bridges[1:], (*cluster.Node).Launch)
	awaitFault(t, c, "start 1 of "+dead.Name)
	dead.Start()
	c.AwaitHealthy()
	// The bridge that is back now has to count toward every quorum.
	c.Bridges[1].Kill()
	ledger.AwaitPosts(20)
	stop()
	ledger.Check(c.Peers...)
}

// Like a zone, the two that die have no shard in common.
func TestWithAThirdOfTheBridgesDownAllTheOthersCanRestart(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 6, Peers: 2})
	c.AwaitHealthy()
	zone := []*cluster.Node{c.Leader(0), c.Leader(1)}
	eachNode(zone, (*cluster.Node).Kill)
	awaitVacated(t, c, zone...)
	rest := slices.DeleteFunc(slices.Clone(c.Bridges), func(b *cluster.Node) bool { return slices.Contains(zone, b) })
	for _, restarted := range [][]*cluster.Node{rest[:1], rest} {
		eachNode(restarted, (*cluster.Node).Kill)
		eachNode(restarted, (*cluster.Node).Launch)
		eachNode(restarted, (*cluster.Node).AwaitReady)
		ledger.AwaitPosts(20)
	}
	eachNode(zone, (*cluster.Node).Launch)
	c.AwaitHealthy()
	stop()
	ledger.Check(c.Peers...)
}

// The vacated bridge cannot know what the other two have saved without it.
func TestAShardWithAVacantSeatSaysWhichHolderItWaitsFor(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	vacated, holder := c.Bridges[0], c.Bridges[1]
	vacated.Kill()
	awaitVacated(t, c, vacated)
	ledger.Post(c.Peers[0], "talk")
	holder.Kill()
	vacated.Launch()
	awaitFault(t, c, "shard 0 waits for "+holder.Name+", since its third seat is vacant", "it waits for the shard's leader to seat it")
	holder.Start()
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestADeadBridgeBehindAProxyIsVacatedLongBeforeASilentOne(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	dead, others := c.Bridges[2], c.Bridges[:2]
	c.AwaitHealthy()
	// The others must not dial while the port is closed.
	eachNode(others, (*cluster.Node).Pause)
	dead.Kill()
	proxy := cluster.Must(net.Listen("tcp", dead.Address))
	defer proxy.Close()
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			_ = conn.Close()
		}
	}()
	eachNode(others, (*cluster.Node).Resume)
	began := time.Now()
	if awaitVacated(t, c, dead); time.Since(began) > 10*time.Second {
		t.Errorf("it took %v", time.Since(began))
	}
}
