package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// copyOfFolder is the operator's folder as a colleague has it.
func copyOfFolder(t *testing.T, c *cluster.Cluster) string {
	dir := t.TempDir()
	copyFolder(c.Dir, dir)
	return dir
}

func copyFolder(from, to string) {
	for _, name := range []string{operate.MapFile, operate.NetworkKeyFile, operate.IssuerKeyFile} {
		cluster.WriteFile(filepath.Join(to, name), string(cluster.Must(os.ReadFile(filepath.Join(from, name)))))
	}
}

func networkIn(t *testing.T, dir string, args ...string) cluster.Result {
	return cluster.Try(t, "", append(append([]string{"network"}, args...), "--dir", dir)...)
}

// atOnce runs each command in its folder.
func atOnce(t *testing.T, dirs [2]string, commands [2][]string) (results [2]cluster.Result) {
	var running sync.WaitGroup
	for i := range dirs {
		running.Go(func() { results[i] = networkIn(t, dirs[i], commands[i]...) })
	}
	running.Wait()
	return results
}

// signAlone signs edits that no bridge hears of, as a command that is cut off halfway does.
func signAlone(dir string, edits ...operate.Edit) *netmap.Map {
	network := cluster.Must(operate.Open(dir))
	for _, edit := range edits {
		must(network.Sign(edit))
	}
	return network.Map
}

func restartWith(c *cluster.Cluster, maps map[*cluster.Node]*netmap.Map) {
	for bridge := range maps {
		bridge.Kill()
	}
	for bridge, m := range maps {
		cluster.WriteFile(filepath.Join(c.Dir, "config", bridge.Name+".map"), m.Signed)
		bridge.Launch()
	}
}

func awaitFault(t *testing.T, c *cluster.Cluster, faults ...string) {
	t.Helper()
	for _, fault := range faults {
		cluster.Eventually(t, func() error { return containing(networkIn(t, c.Dir, "check").Stderr, fault) })
	}
}

func awaitAnswers(t *testing.T, bridges ...*cluster.Node) {
	for _, bridge := range bridges {
		cluster.Eventually(t, func() error {
			_, err := bridge.Get("/status")
			return err
		})
	}
}

func TestFailedCommandsInOneCopyOfTheFolderDoNotUndoAReplacement(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	retired, spare := c.Bridges[0], c.AddBridge("spare")
	ledger.Post(c.Peers[0], "talk")
	stale, hosts := copyOfFolder(t, c), filepath.Join(t.TempDir(), "hosts")
	retired.Kill()
	c.Operate("network", "replace", retired.Name, spare.Name)
	c.Bridges = c.Bridges[1:]
	whileAllAreDown := func(work func()) {
		for _, bridge := range c.Bridges {
			bridge.Kill()
		}
		work()
		for _, bridge := range c.Bridges {
			bridge.Launch()
		}
		c.AwaitHealthy()
	}
	wantStillRetired := func() {
		t.Helper()
		if c.Operate("status"); c.Map().Named(retired.Name) != nil {
			t.Fatal("the retired key is trusted again")
		}
	}

	older := copyOfFolder(t, c)
	copyFolder(stale, older)
	whileAllAreDown(func() {
		for range 3 {
			wantFailure(t, networkIn(t, stale, "set", "--user-message-rate", "500"), "")
		}
		// This one has to work with no bridge in reach.
		cluster.WriteFile(hosts, fmt.Sprint("late ", cluster.FreeAddress(t), " ", cluster.Run(t, "key", hosts+".pem")))
		wantFailure(t, networkIn(t, older, "add", hosts), "not yet in effect")
	})
	published := networkIn(t, stale, "publish")
	if wantStillRetired(); published.Err != nil {
		t.Errorf("a folder that is only behind does not catch up: %s", published.Stderr)
	}
	must(networkIn(t, older, "set", "--user-message-rate", "500").Err)
	wantStillRetired()
	c.Operate("network", "remove", "late")
	c.AwaitHealthy()
	wantStillRetired()
	ledger.Check(c.Peers...)
}

func TestTwoCopiesOfTheFolderBothAddBridgesWhileAllAreDown(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	colleague := copyOfFolder(t, c)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	for i, dir := range []string{c.Dir, colleague} {
		hosts := filepath.Join(t.TempDir(), "hosts")
		cluster.WriteFile(hosts, fmt.Sprint("new-", i, " ", cluster.FreeAddress(t), " ", cluster.Run(t, "key", hosts+".pem")))
		wantFailure(t, networkIn(t, dir, "add", hosts), "not yet in effect")
	}
	eachNode(c.Bridges, (*cluster.Node).Launch)
	eachNode(c.Bridges, (*cluster.Node).AwaitReady)
	must(networkIn(t, colleague, "set", "--tick-ms", "300").Err)
	c.Operate("network", "remove", "new-1")
	must(networkIn(t, colleague, "remove", "new-0").Err)
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

func TestOfTwoCopiesThatReplaceOneBridgeAtOnceOneWins(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	dead, spares := c.Bridges[0], []*cluster.Node{c.AddBridge("one"), c.AddBridge("other")}
	dirs := [2]string{c.Dir, copyOfFolder(t, c)}
	for round := range 6 {
		ledger.Post(c.Peers[0], "talk")
		dead.Kill()
		results := atOnce(t, dirs, [2][]string{{"replace", dead.Name, spares[0].Name}, {"replace", dead.Name, spares[1].Name}})
		winner := map[bool]int{false: 0, true: 1}[results[0].Err != nil]
		must(results[winner].Err)
		wantFailure(t, results[1-winner], "another command has changed the map")
		c.AwaitHealthy()
		dead, spares[winner] = spares[winner], c.AddBridge(fmt.Sprint("spare-", round))
		must(networkIn(t, dirs[1], "publish").Err)
	}
	ledger.Check(c.Peers...)
}

func TestSettingsFromTwoCopiesAtOnceBothTakeEffect(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	dirs := [2]string{c.Dir, copyOfFolder(t, c)}
	for value := 300; value < 312; value++ {
		for _, result := range atOnce(t, dirs, [2][]string{{"set", "--user-message-rate", fmt.Sprint(value)}, {"set", "--user-message-burst", fmt.Sprint(value)}}) {
			if result.Err != nil {
				t.Fatal(result.Stderr)
			}
		}
		c.Operate("network", "check")
		if limits := c.Map().Limits; limits.UserMessageRate != value || limits.UserMessageBurst != value {
			t.Fatalf("both were set to %d, and the limits are %+v", value, limits)
		}
	}
}

// An earlier release could leave the bridges like this, and so can a command that dies halfway.
func TestBridgesThatAreSplitBetweenTwoReplacementsAgreeOnTheLater(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	dead, one, other := c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")
	subscribeAll(ledger, c.Peers, "talk")
	dead.Kill()
	awaitVacated(t, c, dead)
	ledger.Post(c.Peers[0], "talk")
	ours, theirs := signAlone(copyOfFolder(t, c), operate.Replace(dead.Name, one.Name)), signAlone(copyOfFolder(t, c), operate.Replace(dead.Name, other.Name), operate.Add(nil))
	restartWith(c, map[*cluster.Node]*netmap.Map{c.Bridges[1]: ours, one: ours, c.Bridges[2]: theirs, other: theirs})
	awaitAnswers(t, c.Bridges[1:]...)
	c.AwaitHealthy()
	if m := c.Map(); !m.HasSeat(other.Name, 0) || m.Named(one.Name) == nil || m.Named(dead.Name) != nil || m.Shards[0].Epoch != 0 {
		t.Errorf("the map is %+v", m)
	}
	ledger.Post(c.Peers[0], "talk")
	ledger.Check(c.Peers...)
}

// The two bridges that were taken for dead were only cut off, and their side of the map has changed too.
func TestAShardThatRunsOnBothSidesOfAForceGoesOnWithOne(t *testing.T) {
	t.Parallel()
	for _, keepForced := range []bool{true, false} {
		t.Run(fmt.Sprint("keep the forced side: ", keepForced), func(t *testing.T) {
			t.Parallel()
			c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
			b, one, other, third := c.Bridges[:3], c.AddBridge("one"), c.AddBridge("other"), c.AddBridge("third")
			forcedSide, otherSide := []*cluster.Node{b[0], one, other}, []*cluster.Node{b[1], b[2], third}
			ledger.Post(c.Peers[0], "talk")
			mustBackUp(t, c, b[0])
			unforced := copyOfFolder(t, c)
			eachNode(append(forcedSide, c.Peers[0]), (*cluster.Node).Kill)
			must(networkIn(t, unforced, "move", "0", b[0].Name, third.Name).Err)
			postOnce(t, c, "on the other side")
			eachNode(otherSide, (*cluster.Node).Kill)
			eachNode(forcedSide, (*cluster.Node).Launch)
			awaitAnswers(t, forcedSide...)
			c.Operate("network", "force", "0", "--survivor", b[0].Name, "--replace", "bridge-1=one,bridge-2=other", "--yes")
			postOnce(t, c, "on the forced side")
			eachNode(otherSide, (*cluster.Node).Launch)
			wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
			c.AwaitHealthy()

			epoch := uint32(1)
			if !keepForced {
				c.Operate("network", "force", "0", "--survivor", "bridge-1,bridge-2", "--move", "0:one=bridge-1", "--move", "0:other=bridge-2", "--empty", "--yes")
				wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
				epoch = 2
			}
			c.AwaitHealthy()
			c.Peers[0].Start()
			if post := ledger.Post(c.Peers[0], "talk"); post.Ack.ID.Epoch() != epoch {
				t.Errorf("the next post got %+v, from %v", post.Ack, c.Map().Shards[0].Seats)
			}
			for _, text := range []string{"on the forced side", "on the other side"} {
				wantText(t, c.Operate("export"), text)
			}
			ledger.Check(c.Peers...)
		})
	}
}

// postOnce uses a peer that is gone afterwards, and so shows its map to nobody.
func postOnce(t *testing.T, c *cluster.Cluster, text string) {
	t.Helper()
	peer := c.Open(c.Options("visitor"))
	cluster.Eventually(t, func() error {
		_, err := peer.Send(patient(t), "aside", []byte(text), shardline.WithKey(text))
		return err
	})
	must(peer.Close())
}

// restoreFromAnOldFolder has a peer run through changes that the restore knows nothing of.
func restoreFromAnOldFolder(t *testing.T, changes func(c *cluster.Cluster)) (*cluster.Cluster, *cluster.Reader) {
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	old, survivor := copyOfFolder(t, c), c.Bridges[0]
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}})
	cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "kept", nil))
	backup := mustBackUp(t, c, survivor)
	changes(c)
	c.AwaitHealthy()
	cluster.NewLedger(t).Post(c.Peers[0], "talk")
	awaitDeliveries(t, reader, 2)

	putBack(c, map[*cluster.Node]string{survivor: backup})
	loseNotes(c, c.Bridges...)
	copyFolder(old, c.Dir)
	// A peer would hand the bridges its own map.
	c.Peers[0].Pause()
	defer c.Peers[0].Resume()
	startWithTheMap(c)
	c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
	eachNode(c.Bridges, (*cluster.Node).AwaitReady)
	return c, reader
}

// forceAgain ends the stop of a shard whose rival forces have met.
func forceAgain(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	awaitFault(t, c, "this shard was forced twice", "shard 0 has no leader")
	c.Operate("network", "force", "0", "--survivor", "bridge-0,bridge-1,bridge-2", "--yes")
}

func TestARestoreFromAnOldFolderKeepsItsRunningPeers(t *testing.T) {
	t.Parallel()
	c, reader := restoreFromAnOldFolder(t, func(c *cluster.Cluster) {
		for i := range 3 {
			c.Operate("network", "set", "--user-message-rate", fmt.Sprint(300+i))
		}
	})
	c.AwaitHealthy()
	post := cluster.NewLedger(t).Post(c.Peers[0], "talk")
	awaitDeliveries(t, reader, 3)
	resets, got := reader.Notices(httpapi.EventReset), reader.Deliveries()
	if len(resets) != 1 || resets[0].Cursor.Seq != 1 || got[2].ID != post.Ack.ID || got[2].Seq != 2 {
		t.Errorf("want a reset to #1 and then %v, got %+v and %+v", post.Ack.ID, resets, got)
	}
	if c.AwaitHealthy(); c.Map().Limits.UserMessageRate != 302 {
		t.Errorf("the peer has not brought the changes back: %+v", c.Map().Limits)
	}
}

func TestARestoreFromAFolderThatMissedForcesStopsUntilItIsForcedAgain(t *testing.T) {
	t.Parallel()
	for forces := 1; forces <= 2; forces++ {
		t.Run(fmt.Sprint(forces), func(t *testing.T) {
			t.Parallel()
			c, reader := restoreFromAnOldFolder(t, func(c *cluster.Cluster) {
				for range forces {
					c.Operate("network", "force", "all", "--survivor", c.Leader(0).Name, "--yes")
					c.AwaitHealthy()
				}
			})
			forceAgain(t, c)
			c.AwaitHealthy()
			post := cluster.NewLedger(t).Post(c.Peers[0], "talk")
			cluster.Eventually(t, func() error {
				got := reader.Deliveries()
				return containing(got[len(got)-1].ID.String(), post.Ack.ID.String())
			})
			if resets := reader.Notices(httpapi.EventReset); len(resets) == 0 || int(post.Ack.ID.Epoch()) != forces+2 || post.Ack.Seq != 2 {
				t.Errorf("the post got %+v, and the reader %+v", post.Ack, resets)
			}
		})
	}
}

func TestBridgesRememberARivalForceThatOnlyAPeerShowedThem(t *testing.T) {
	t.Parallel()
	c, _ := restoreFromAnOldFolder(t, func(c *cluster.Cluster) {
		c.Operate("network", "force", "all", "--survivor", c.Leader(0).Name, "--yes")
	})
	awaitFault(t, c, "this shard was forced twice")
	c.Peers[0].Kill()
	for _, bridge := range c.Bridges {
		bridge.Kill()
	}
	for _, bridge := range c.Bridges {
		bridge.Launch()
	}
	awaitAnswers(t, c.Bridges...)
	forceAgain(t, c)
	c.AwaitHealthy()
}
