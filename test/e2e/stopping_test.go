package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// awaitProbe waits until a path of the admin address answers 200, or, given a reason, fails with that.
func awaitProbe(t *testing.T, node *cluster.Node, path, reason string) {
	t.Helper()
	cluster.Eventually(t, func() error {
		body, err := node.Get(path)
		if reason == "" {
			return err
		} else if err == nil {
			return fmt.Errorf("%s of %s answers 200", path, node.Name)
		}
		return containing(body, reason)
	})
}

func awaitLogged(t *testing.T, node *cluster.Node, text string) {
	t.Helper()
	cluster.Eventually(t, func() error { return containing(string(cluster.Must(os.ReadFile(node.Log))), text) })
}

func askToStop(nodes ...*cluster.Node) {
	eachNode(nodes, func(n *cluster.Node) { n.Signal(syscall.SIGTERM) })
}

func awaitStopped(t *testing.T, nodes ...*cluster.Node) {
	t.Helper()
	cluster.Eventually(t, func() error {
		return holds(!slices.ContainsFunc(nodes, (*cluster.Node).Running), "a bridge still runs")
	})
}

func TestADrainServesOnUntilItIsSafeToStop(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	away, leaving := c.Bridges[2], c.Bridges[0]
	awaitProbe(t, leaving, "/safe-to-stop", "")
	away.Kill()
	if body, err := leaving.Get("/safe-to-stop"); err == nil {
		t.Errorf("right after another bridge's death, /safe-to-stop says %q", body)
	}
	awaitProbe(t, leaving, "/safe-to-stop", "shard 1 would not go on: a seat is vacant")
	askToStop(leaving)
	awaitLogged(t, leaving, "the drain waits until it is safe to stop")
	ledger.AwaitPosts(100)
	away.Launch()
	awaitStopped(t, leaving)
	ledger.AwaitPosts(50)
	stop()
	wantOnTimeAndNeverRefused(t, c, ledger)
}

func wantOnTimeAndNeverRefused(t *testing.T, c *cluster.Cluster, ledger *cluster.Ledger) {
	t.Helper()
	slowest := ledger.Check(c.Peers[0])
	if t.Log("slowest delivery:", slowest); slowest > 5*time.Second {
		t.Errorf("a delivery took %v", slowest)
	}
	for _, post := range ledger.Posts() {
		if post.Retries > 0 {
			t.Errorf("%s had to be sent again", post.Key)
		}
	}
}

func TestOfTwoBridgesThatAreStoppedAtOnceOneWaits(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	both := c.Bridges[:2]
	askToStop(both...)
	cluster.Eventually(t, func() error { return holds(both[0].Running() != both[1].Running(), "want exactly one to run") })
	waiting := both[slices.IndexFunc(both, (*cluster.Node).Running)]
	awaitLogged(t, waiting, "the drain waits until it is safe to stop")
	ledger.Post(c.Peers[0], "talk")
	// Once all of a shard's bridges are to stop, there is nothing to wait for.
	askToStop(c.Bridges[2])
	cluster.Eventually(t, func() error {
		status, _ := waiting.Get("/status")
		return holds(!waiting.Running() || containing(status, `"draining":true`) == nil, "it still waits")
	})
	if containing(string(cluster.Must(os.ReadFile(waiting.Log))), "although it is not safe") == nil {
		t.Error("it waited until its time ran out")
	}
}

func TestADrainThatWaitsOutlastsAShortStall(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	leaving, staying := c.Bridges[2], c.Bridges[0]
	leaving.Terminate()
	leaving.Argv = append(leaving.Argv, "--drain-time", "10m")
	leaving.Start()
	c.AwaitHealthy()
	c.Bridges[1].Kill()
	askToStop(leaving)
	awaitLogged(t, leaving, "the drain waits until it is safe to stop")
	staying.Pause()
	time.Sleep(4 * time.Second)
	staying.Resume()
	time.Sleep(2 * time.Second)
	if !leaving.Running() {
		t.Fatal("it has stopped, and so stalled the shard for good")
	}
	sendSurely(t, c.Peers[0], "talk", "a", "the shard goes on")
	c.Bridges[1].Launch()
	awaitStopped(t, leaving)
}

func TestADrainThatRunsOutOfTimeSaysWhatItStalls(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	leaving := c.Bridges[2]
	leaving.Terminate()
	leaving.Argv = append(leaving.Argv, "--drain-time", "1s")
	leaving.Start()
	c.AwaitHealthy()
	c.Bridges[1].Kill()
	leaving.Terminate()
	awaitLogged(t, leaving, "stopping although it is not safe")
}

func TestAWholeZoneRestartsAtOnceOnTime(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 3, Bridges: 9, Peers: 6})
	for seat := range 3 {
		var zone []*cluster.Node
		for _, shard := range c.Map().Shards {
			zone = append(zone, c.Node(shard.Seats[seat]))
			awaitProbe(t, c.Node(shard.Seats[seat]), "/safe-to-stop", "")
		}
		askToStop(zone...)
		awaitStopped(t, zone...)
		ledger.AwaitPosts(50)
		eachNode(zone, (*cluster.Node).Launch)
	}
	c.AwaitHealthy()
	stop()
	wantOnTimeAndNeverRefused(t, c, ledger)
}

func TestAStalledShardLeavesItsBridgeReadyForTheOthers(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 5, Peers: 2})
	m := c.Map()
	var shared *cluster.Node
	for _, name := range m.Shards[0].Seats {
		if m.HasSeat(name, 1) {
			shared = c.Node(name)
		}
		c.Node(name).Kill()
	}
	shared.Launch()
	awaitProbe(t, shared, "/readyz?shard=1", "")
	awaitProbe(t, shared, "/readyz?shard=any", "")
	awaitProbe(t, shared, "/readyz?shard=0", "shard 0")
	awaitProbe(t, shared, "/readyz", "shard 0")
	awaitProbe(t, shared, "/readyz?shard=7", "no seat")
	awaitProbe(t, shared, "/readyz?shard=x", "must be")
	// The sound shard can count on it.
	other := c.Node(m.Shards[1].Seats[slices.IndexFunc(m.Shards[1].Seats[:], func(name string) bool { return name != shared.Name })])
	awaitProbe(t, other, "/safe-to-stop", "")
	other.Terminate()
	cluster.NewLedger(t).Post(c.Peers[1], c.Channels("talk")[1])
}

// A pipe in place of a file of the data folder holds the start up, as a slow disk would.
func TestABridgeIsAliveAndCanBeStoppedWhileItOpensItsData(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	slow := c.Bridges[0]
	slow.Kill()
	file := filepath.Join(slow.Dir, "db", "DISK")
	must(errors.Join(os.Remove(file), syscall.Mkfifo(file, 0o600)))
	slow.Launch()
	awaitProbe(t, slow, "/livez", "")
	awaitProbe(t, slow, "/readyz", "opening its data folder")
	slow.Terminate()
	must(os.Remove(file))
	slow.Start()
}

func TestBridgesThatAreAllStoppedTogetherDoNotWaitOutTheirDrains(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 3, Bridges: 3, Peers: 1})
	eachNode(c.Bridges, (*cluster.Node).Interrupt)
	eachNode(c.Bridges, func(bridge *cluster.Node) { bridge.Argv = append(bridge.Argv, "--drain-time", "1h") })
	for range 3 {
		eachNode(c.Bridges, (*cluster.Node).Launch)
		c.AwaitHealthy()
		askToStop(c.Bridges...)
		awaitStopped(t, c.Bridges...)
	}
}
