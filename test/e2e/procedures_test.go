package e2e

import (
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func backUp(t *testing.T, c *cluster.Cluster, bridge *cluster.Node) (backup string, result cluster.Result) {
	backup = filepath.Join(t.TempDir(), "backup")
	return backup, cluster.Try(t, "", "backup", "--admin", bridge.Admin, "--key", filepath.Join(c.Dir, "config", bridge.Name+".pem"), backup)
}

func mustBackUp(t *testing.T, c *cluster.Cluster, bridge *cluster.Node) string {
	t.Helper()
	backup, result := backUp(t, c, bridge)
	if result.Err != nil {
		t.Fatal(result.Stderr)
	}
	return backup
}

// putBack stops and empties every bridge, and gives some of them a backup.
func putBack(c *cluster.Cluster, backups map[*cluster.Node]string) {
	for _, bridge := range c.Bridges {
		bridge.Kill()
		if bridge.Wipe(); backups[bridge] != "" {
			must(os.CopyFS(bridge.Dir, os.DirFS(backups[bridge])))
		}
	}
}

func startWithTheMap(c *cluster.Cluster) {
	for _, bridge := range c.Bridges {
		c.CopyMapTo(bridge)
		bridge.Launch()
	}
	eachNode(c.Bridges, (*cluster.Node).AwaitAnswer)
}

// seatlessBackup is what release 0.4.0 made of a bridge without seats.
func seatlessBackup(t *testing.T, bridge *cluster.Node) string {
	backup := t.TempDir()
	bridge.Terminate()
	must(os.CopyFS(backup, os.DirFS(bridge.Dir)))
	cluster.WriteFile(filepath.Join(backup, "BACKUP"), "")
	bridge.Start()
	return backup
}

func TestARestoreAfterASeatHasMovedDoesNotBeginEmpty(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	former, holder := c.Bridges[0], c.AddBridge("spare")
	for range 50 {
		ledger.Post(c.Peers[0], "talk")
	}
	backups := map[*cluster.Node]string{former: mustBackUp(t, c, former), holder: seatlessBackup(t, holder)}
	c.Operate("network", "move", "0", former.Name, holder.Name)
	putBack(c, backups)
	force := []string{"network", "force", "all", "--survivor", former.Name, "--yes", "--dir", c.Dir}
	startWithTheMap(c)
	wantFailure(t, cluster.Try(t, "", append(force, "--survivor", holder.Name)...), "spare holds nothing of shard 0")
	wantFailure(t, cluster.Try(t, "", force...), "--move 0:HOLDER=SURVIVOR")

	cluster.Run(t, append(force, "--survivor", holder.Name, "--move", "0:"+holder.Name+"="+former.Name)...)
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestARestoreDoesNotBeginFromWhatWasLeftOfAnEarlierTenure(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	first, second := c.Bridges[0], c.AddBridge("spare")
	ledger.Post(c.Peers[0], "talk")
	leftover := mustBackUp(t, c, first)
	c.Operate("network", "move", "0", first.Name, second.Name)
	for range 49 {
		ledger.Post(c.Peers[0], "talk")
	}
	backups := map[*cluster.Node]string{first: leftover, second: mustBackUp(t, c, second)}
	c.Operate("network", "move", "0", second.Name, first.Name)
	putBack(c, backups)
	force := []string{"network", "force", "all", "--survivor", second.Name, "--survivor", first.Name, "--yes", "--dir", c.Dir}
	startWithTheMap(c)
	wantFailure(t, cluster.Try(t, "", force...), "spare holds a later copy of shard 0")
	second.Kill()
	wantFailure(t, cluster.Try(t, "", force...), "from before another bridge held its seat")
	second.Launch()
	second.AwaitAnswer()

	cluster.Run(t, append(force, "--move", "0:"+first.Name+"="+second.Name)...)
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestAnOperatorMayBeginFromWhatWasLeftOfAnEarlierTenure(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	first, second := c.Bridges[0], c.AddBridge("spare")
	ledger.Post(c.Peers[0], "talk")
	leftover := mustBackUp(t, c, first)
	c.Operate("network", "move", "0", first.Name, second.Name)
	c.Operate("network", "move", "0", second.Name, first.Name)
	putBack(c, map[*cluster.Node]string{first: leftover})
	startWithTheMap(c)
	c.Operate("network", "force", "all", "--survivor", first.Name, "--empty", "--yes")
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestABackupIsRestoredOnTheBridgeThatReplacedItsOwn(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	ledger.Post(c.Peers[0], "talk")
	dead, successor := c.Bridges[0], c.AddBridge("spare")
	backup := mustBackUp(t, c, dead)
	dead.Kill()
	c.Operate("network", "replace", dead.Name, successor.Name)
	c.Bridges = c.Bridges[1:]
	putBack(c, map[*cluster.Node]string{successor: backup})
	startWithTheMap(c)
	c.Operate("network", "force", "all", "--survivor", successor.Name, "--yes")
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestABridgeThatIsCutOffIsNotReadyAndMakesNoBackup(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	spare := c.AddBridge("spare")
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	victim := c.Bridges[2]
	c.Cut(victim, cluster.Cut{Mute: true, Deaf: true, Bridges: 3, Peers: true})
	ledger.Post(c.Peers[0], "talk")
	if _, result := backUp(t, c, victim); result.Err == nil {
		t.Error("it made a backup that lacks an acknowledged message")
	}
	cluster.Eventually(t, func() error {
		if _, err := victim.Get("/readyz"); err != nil {
			return containing(err.Error(), "shard 0: out of touch")
		}
		return errors.New("it is still ready")
	})

	// The operator reaches it, and the other bridges do not.
	c.Cut(victim, cluster.Cut{Mute: true, Deaf: true, Bridges: 3})
	wantFailure(t, cluster.Try(t, "", "network", "check", "--dir", c.Dir), victim.Name+" is out of touch")
	wantFailure(t, cluster.Try(t, "", "network", "move", "0", c.Bridges[0].Name, spare.Name, "--dir", c.Dir), "has no link to")
	c.Cut(victim, cluster.Cut{Bridges: 3})
	c.AwaitHealthy()
}

// Both hear the leader, so both are ready. A restart of the leader would stall the shard.
func TestTheCheckFailsWhileTwoFollowersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	// A cut is from the first bridges of the list, and the first seat leads.
	first := c.Map().Shards[0].Seats[0]
	cluster.Eventually(t, func() error { return containing(c.Leader(0).Name, first) })
	c.Bridges = append(c.Bridges[1:], c.Bridges[0])
	c.Cut(c.Bridges[0], cluster.Cut{Mute: true, Deaf: true, Bridges: 1})
	cluster.Eventually(t, func() error {
		return containing(cluster.Try(t, "", "network", "check", "--dir", c.Dir).Stderr, c.Bridges[0].Name+" has no link to "+c.Bridges[1].Name)
	})
}

func TestAMoveToABridgeBehindAWallStallsNothingWhenAnotherDies(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	former, dead, walled, spare := c.Bridges[0], c.Bridges[1], c.AddBridge("walled"), c.AddBridge("spare")
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	c.Cut(walled, cluster.Cut{Mute: true, Deaf: true, Bridges: 3})
	// `network move` would refuse, as it cannot if the cut comes a moment later. So the newcomer starts with the map, and cut off.
	must(c.Network().Sign(operate.Move{From: former.Name, To: walled.Name}.Apply))
	far := []string{former.Address, dead.Address, c.Bridges[2].Address}
	walled.Argv[len(walled.Argv)-1] = "--conditions=" + string(cluster.Must(json.Marshal(fault.Conditions{Mute: far, Deaf: far})))
	restartWith(c, map[*cluster.Node]*netmap.Map{walled: c.Map()})
	awaitAnswers(t, walled)
	c.Operate("network", "publish")
	ledger.Post(c.Peers[0], "talk")
	dead.Kill()
	ledger.Post(c.Peers[0], "talk")
	wantFailure(t, networkIn(t, c.Dir, "remove", former.Name), former.Name+" still holds a seat of shard 0")
	c.Bridges = append([]*cluster.Node{former}, c.Bridges[2:]...)
	wantText(t, c.Operate("network", "move", "0", walled.Name, former.Name), "now start or replace "+dead.Name)
	c.Cut(walled, cluster.Cut{Bridges: 3})
	c.Operate("network", "replace", dead.Name, spare.Name)
	c.AwaitHealthy()
	if post := ledger.Post(c.Peers[0], "talk"); post.Ack.ID.Epoch() != 0 {
		t.Errorf("the shard went on in epoch %d", post.Ack.ID.Epoch())
	}
	ledger.Check(c.Peers...)
}

// The backup knows nothing of the lost message's epoch, so the reset goes further back than the ID's time.
func TestAReaderAfterALostIDGetsAllThatFollowsItsReset(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	survivor := c.Bridges[0]
	ledger.Post(c.Peers[0], "talk")
	backup := mustBackUp(t, c, survivor)
	restoreAndPost := func() *cluster.Post {
		putBack(c, map[*cluster.Node]string{survivor: backup})
		startWithTheMap(c)
		c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
		c.AwaitHealthy()
		return ledger.Post(c.Peers[0], "talk")
	}
	lost := restoreAndPost()
	restoreAndPost()
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {lost.Ack.ID.String()}})
	awaitDeliveries(t, reader, 1)
	if resets, first := reader.Notices(httpapi.EventReset), reader.Deliveries()[0]; len(resets) != 1 || first.Seq != resets[0].Cursor.Seq+1 {
		t.Errorf("after %+v came #%d", resets, first.Seq)
	}
}
