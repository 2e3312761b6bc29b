package e2e

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestTwoDataFoldersThatGoBackByOneMessageWaitToBeForced(t *testing.T) {
	t.Parallel()
	c, ledger, copies := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t), t.TempDir()
	pair := c.Bridges[:2]
	c.Bridges[2].Kill()
	ledger.Post(c.Peers[0], "talk")
	eachNode(pair, (*cluster.Node).Pause)
	for _, bridge := range pair {
		must(os.CopyFS(filepath.Join(copies, bridge.Name), os.DirFS(bridge.Dir)))
	}
	eachNode(pair, (*cluster.Node).Resume)
	ledger.Post(c.Peers[0], "talk")
	eachNode(pair, (*cluster.Node).Kill)
	for _, bridge := range pair {
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(copies, bridge.Name))))
	}
	eachNode(c.Bridges, (*cluster.Node).Launch)
	awaitStall(t, c, "gone back to an old copy")
}

// The seat that has restarted and the dead one may have been the only two with a message.
func TestAReplacementDoesNotVouchForADiskThatNothingVouchesFor(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	dead, restarted, spare := c.Bridges[0], c.Bridges[1], c.AddBridge("spare")
	restarted.Pause()
	dead.Kill()
	restarted.Kill()
	restarted.Launch()
	cluster.Eventually(t, func() error { return containing(c.Operate("status"), "it waits for an answer") })
	before := c.Map().Signed
	wantFailure(t, networkIn(t, c.Dir, "replace", dead.Name, spare.Name), "shard 0 waits for "+dead.Name)
	wantFailure(t, networkIn(t, c.Dir, "replace", dead.Name, spare.Name, "--yes"), "shard 0 waits for "+dead.Name)
	if c.Map().Signed != before {
		t.Error("the replacement was signed")
	}
}

func TestTheCheckFailsFromProofOfARollbackUntilAForce(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	r.addForgetfulBridges()
	held := newCopy("reader")
	r.subscribe(held, r.open(1, nil))
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	cluster.Eventually(t, func() error {
		held.mu.Lock()
		defer held.mu.Unlock()
		if len(held.ids[r.channels[0]]) < keptPosts+lostPosts {
			return errors.New("the reader lacks the posts that are to be lost")
		}
		return nil
	})
	r.restore(len(r.seats))
	awaitFault(t, r.Cluster, "has proof that shard 0 was rolled back")
	eachNode(r.Bridges, (*cluster.Node).Kill)
	eachNode(r.Bridges, (*cluster.Node).Launch)
	// This cold start stalls unless the shard has passed the marks by now.
	eachNode(r.Bridges, (*cluster.Node).AwaitAnswer)
	wantText(t, r.Operate("status"), "has proof that shard 0 was rolled back")
	r.Operate("network", "force", "0", "--survivor", strings.Join(r.Map().Shards[0].Seats[:], ","), "--yes")
	r.AwaitHealthy()
}

// The second bridge stops before the seat of the first can be vacated.
func TestTheStallOfASecondRestartEndsWithTheDeadBridgeOrAForce(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	dead, restarted, running := c.Bridges[0], c.Bridges[1], c.Bridges[2]
	stall := func() {
		dead.Pause()
		ledger.Post(c.Peers[0], "talk")
		restarted.Kill()
		dead.Kill()
		restarted.Launch()
		cluster.Eventually(t, func() error { return containing(c.Operate("status"), "it waits for an answer") })
	}
	stall()
	dead.Start()
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)

	stall()
	spare := c.AddBridge("spare")
	c.Operate("network", "force", "0", "--survivor", restarted.Name, "--survivor", running.Name, "--replace", dead.Name+"="+spare.Name, "--yes")
	ledger.Post(c.Peers[0], "talk")
	if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}}); len(history) != len(ledger.Posts()) {
		t.Errorf("the force has left %d of %d messages", len(history), len(ledger.Posts()))
	}
}
