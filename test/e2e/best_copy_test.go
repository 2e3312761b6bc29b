package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// twoBackups leaves a stopped network with nothing but an older backup on one bridge and a newer on another.
func twoBackups(t *testing.T) (c *cluster.Cluster, ledger *cluster.Ledger, older, newer *cluster.Node) {
	c, ledger = cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	backups := map[*cluster.Node]string{}
	for _, bridge := range c.Bridges[:2] {
		ledger.Post(c.Peers[0], "talk")
		backups[bridge] = mustBackUp(t, c, bridge)
	}
	putBack(c, backups)
	return c, ledger, c.Bridges[0], c.Bridges[1]
}

func TestAForceWaitsForTheBridgesAndTakesTheNewerBackup(t *testing.T) {
	t.Parallel()
	c, ledger, older, newer := twoBackups(t)
	force, before := []string{"force", "all", "--survivor", older.Name, "--survivor", newer.Name, "--yes"}, c.Map().Signed
	wantFailure(t, networkIn(t, c.Dir, force...), "to be running")
	if c.Map().Signed != before {
		t.Error("a force of stopped bridges is in the folder")
	}
	startWithTheMap(c)
	wantText(t, networkIn(t, c.Dir, force...).Stdout, "from the disk of "+newer.Name, "has begun epoch 1")
	c.AwaitHealthy()
	ledger.Check(c.Peers...)
}

func TestAForcePassesOverALaterBackupOnlyWhenToldTo(t *testing.T) {
	t.Parallel()
	c, ledger, older, newer := twoBackups(t)
	startWithTheMap(c)
	awaitStall(t, c, "new, empty or restored")
	awaitAnswers(t, c.Bridges...)
	wantFailure(t, networkIn(t, c.Dir, "force", "0", "--survivor", older.Name, "--yes"), newer.Name+" holds a later copy of shard 0")
	c.Operate("network", "force", "0", "--survivor", older.Name, "--empty", "--yes")
	wantText(t, recoverIn(c, "--give-up", "--yes"), "gave up 1 stranded post")
	c.AwaitHealthy()
	if post := ledger.Post(c.Peers[0], "talk"); post.Ack.Seq != 2 {
		t.Errorf("after the older backup's one message came #%d", post.Ack.Seq)
	}
}

func TestABackupThatHasMissedAHolderIsNotTrustedOnANewHost(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	first, second, third := c.Bridges[0], c.AddBridge("second"), c.AddBridge("third")
	ledger.Post(c.Peers[0], "talk")
	backups := map[*cluster.Node]string{third: mustBackUp(t, c, first)}
	c.Operate("network", "move", "0", first.Name, second.Name)
	ledger.Post(c.Peers[0], "talk")
	backups[second] = mustBackUp(t, c, second)
	c.Operate("network", "move", "0", second.Name, third.Name)
	putBack(c, backups)
	force := []string{"force", "all", "--survivor", third.Name, "--survivor", second.Name, "--yes"}
	startWithTheMap(c)
	second.Kill()
	wantFailure(t, networkIn(t, c.Dir, force...), "from before another bridge held its seat")
	second.Launch()
	second.AwaitAnswer()
	wantFailure(t, networkIn(t, c.Dir, force...), "second holds a later copy of shard 0")

	must(networkIn(t, c.Dir, append(force, "--move", "0:third=second")...).Err)
	c.AwaitHealthy()
	ledger.Check(c.Peers...)
}

func TestOneShardIsRestoredWhileAnotherOnTheSameBridgeKeepsAllItHas(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 5, Peers: 1}), cluster.NewLedger(t)
	m, channels := c.Map(), c.Channels("room")
	lost := slices.DeleteFunc(slices.Clone(c.Bridges), func(bridge *cluster.Node) bool { return !m.HasSeat(bridge.Name, 0) })
	shared := lost[slices.IndexFunc(lost, func(bridge *cluster.Node) bool { return m.HasSeat(bridge.Name, 1) })]
	ledger.Post(c.Peers[0], channels[0])
	backup := mustBackUp(t, c, shared)
	ledger.Post(c.Peers[0], channels[1])
	eachNode(lost, (*cluster.Node).Kill)
	eachNode(lost, (*cluster.Node).Wipe)
	must(os.CopyFS(shared.Dir, os.DirFS(backup)))
	eachNode(lost, (*cluster.Node).Launch)
	awaitStall(t, c, "new, empty or restored")
	ledger.Post(c.Peers[0], channels[1])

	cluster.Eventually(t, func() error {
		return containing(networkIn(t, c.Dir, "force", "all", "--survivor", shared.Name).Stderr, "force only the stalled ones: 0")
	})
	c.Operate("network", "force", "0", "--survivor", shared.Name, "--yes")
	c.AwaitHealthy()
	if post := ledger.Post(c.Peers[0], channels[1]); post.Ack.ID.Epoch() != 0 {
		t.Errorf("the sound shard went on in epoch %d", post.Ack.ID.Epoch())
	}
	ledger.Check(c.Peers...)
}
