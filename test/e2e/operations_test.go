package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// busyCluster has every peer subscribed to a channel of each shard, and posting in all of them.
func busyCluster(t testing.TB, size cluster.Size) (c *cluster.Cluster, ledger *cluster.Ledger, stop func()) {
	c, ledger = cluster.Up(t, size), cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, c.Channels("room")...)
	stop = ledger.Load(c.Peers[:size.Shards], c.Channels("room"), 4*pace)
	ledger.AwaitPosts(100)
	return c, ledger, stop
}

func TestADeadBridgeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 4})
	dead := c.Leader(0)
	dead.Kill()
	wantFailure(t, cluster.Try(t, "", "network", "check", "--dir", c.Dir), dead.Name+" does not answer")
	spare := c.AddBridge("spare")
	// A shard that lacks one seat must not lose a second.
	seated := c.Map().Shards[0].Seats
	living := map[bool]string{true: seated[1], false: seated[0]}[seated[0] == dead.Name]
	wantFailure(t, cluster.Try(t, "", "network", "move", "0", living, spare.Name, "--dir", c.Dir), "nothing was changed")

	wantText(t, c.Operate("network", "replace", dead.Name, spare.Name), "spare has taken over from "+dead.Name)
	c.Operate("network", "check")
	// The newcomer now has to count towards every quorum that it is in.
	c.Node(living).Kill()
	ledger.AwaitPosts(200)
	stop()
	t.Log("slowest delivery:", ledger.Check(c.Peers...))
}

func TestADeadBridgeIsReplacedAfterASecondHasRestarted(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	dead, restarted := c.Bridges[0], c.Bridges[1]
	dead.Kill()
	// These are saved on the two that are left, and nowhere else.
	ledger.AwaitPosts(20)
	awaitVacated(t, c, dead)
	restarted.Kill()
	restarted.Start()
	// Scripts written for earlier releases add --yes.
	c.Operate("network", "replace", dead.Name, c.AddBridge("spare").Name, "--yes")
	ledger.AwaitPosts(20)
	stop()
	ledger.Check(c.Peers...)
}

func TestSeatsMoveToAddedBridgesUnderLoad(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 4, Bridges: 3, Peers: 4})
	founders := c.Bridges
	for i := range 3 {
		c.AddBridge(fmt.Sprint("added-", i))
		// The added bridges have no URL, and each shard would keep two seats on founders that have one.
		hosts := c.Dir + "/founder.hosts"
		cluster.WriteFile(hosts, fmt.Sprintln(founders[i].Name, founders[i].Address, c.Map().Named(founders[i].Name).Key, "web="))
		c.Operate("network", "add", hosts)
	}
	c.Operate("network", "rebalance")
	for _, bridge := range c.Bridges {
		if shards := c.Map().ShardsOf(bridge.Name); len(shards) != 2 {
			t.Fatalf("%s has seats in %v after a rebalance", bridge.Name, shards)
		}
	}
	// With every first seat gone, all history has to have come across.
	for _, founder := range founders {
		for _, shard := range c.Map().ShardsOf(founder.Name) {
			for _, added := range c.Bridges[len(founders):] {
				if m := c.Map(); m.HasSeat(founder.Name, shard) && !m.HasSeat(added.Name, shard) {
					c.Operate("network", "move", fmt.Sprint(shard), founder.Name, added.Name)
				}
			}
		}
		c.Operate("network", "remove", founder.Name)
	}
	ledger.AwaitPosts(100)
	stop()
	c.Operate("network", "check")
	t.Log("slowest delivery:", ledger.Check(c.Peers...))
}

func restartEachBridge(c *cluster.Cluster, ledger *cluster.Ledger) {
	for _, bridge := range c.Bridges {
		bridge.Terminate()
		bridge.Start()
		c.AwaitHealthy()
		ledger.AwaitPosts(50)
	}
}

func TestARollingRestartRefusesAndLosesNothing(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 8})
	restartEachBridge(c, ledger)
	stop()
	t.Log("slowest delivery:", ledger.Check(c.Peers[0]))
	for _, post := range ledger.Posts() {
		if post.Retries > 0 {
			t.Errorf("%s had to be sent again", post.Key)
		}
	}
}

func TestARestoredBackupStartsANewEpoch(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	kept := cluster.NewLedger(t)
	writer := c.Peers[0]
	reader := cluster.NewReader(t, c.Peers[1], url.Values{"channel": {"talk"}})
	for range 20 {
		kept.Post(writer, "talk")
	}
	// Only a seat that leads after the posts is sure to hold them all.
	survivor := c.Leader(0)
	backup, key := filepath.Join(t.TempDir(), "backup"), filepath.Join(c.Dir, "config", survivor.Name+".pem")
	wantFailure(t, cluster.Try(t, "", "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "issuer.pem"), backup), "not signed with this bridge's key")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", key, backup)
	wantFailure(t, cluster.Try(t, "", "backup", "--admin", survivor.Admin, "--key", key, backup), "is not empty")
	for i := range 5 {
		cluster.Must(writer.Client.Send(patient(t), "talk", fmt.Sprint("lost-", i), nil))
	}
	awaitDeliveries(t, reader, 25)

	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
	}
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	startWithTheMap(c)
	force := []string{"network", "force", "all", "--survivor", survivor.Name, "--dir", c.Dir}
	preview := cluster.Try(t, "", force...)
	wantFailure(t, preview, "nothing was changed")
	wantText(t, preview.Stdout, "lost for good", "epoch 1")
	cluster.Run(t, append(force, "--yes")...)
	c.AwaitHealthy()

	if post := kept.Post(writer, "talk"); post.Ack.Seq != 21 || post.Ack.ID.Epoch() != 1 {
		t.Errorf("the first post after the restore got %+v", post.Ack)
	}
	kept.Check(c.Peers...)
	awaitDeliveries(t, reader, 25+1)
	resets := reader.Notices(httpapi.EventReset)
	if all := reader.Deliveries(); len(resets) != 1 || resets[0].Cursor.Seq != 20 || all[25].Seq != 21 {
		t.Errorf("want a reset to #20 and then #21, got %+v and %+v", resets, all[25:])
	}
}

func TestAStalledShardIsForcedBackFromItsLastBridge(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2}), cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, "talk")
	for range 20 {
		ledger.Post(c.Peers[0], "talk")
	}
	// The leader holds all that was saved.
	survivor := c.Leader(0)
	force := []string{"network", "force", "0", "--survivor", survivor.Name, "--yes"}
	for _, bridge := range c.Bridges {
		if bridge != survivor {
			bridge.Kill()
			force = append(force, "--replace", bridge.Name+"="+c.AddBridge("new-"+bridge.Name).Name)
		}
	}
	wantText(t, c.Operate(force...), "does not answer, so what it holds is not known")
	for range 20 {
		ledger.Post(c.Peers[1], "talk")
	}
	ledger.Check(c.Peers...)
}

func TestRetentionSaysWhereHistoryBegins(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	wantText(t, strings.Join(strings.Fields(c.Operate("network", "show")), " "), "retention off")
	for range 10 {
		ledger.Post(c.Peers[0], "talk")
	}
	c.Operate("network", "set", "--retention", "1s", "--yes")
	cluster.Eventually(t, func() error {
		history, end := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}})
		if uint64(len(history))+end.ExpiredThrough != 10 {
			t.Fatalf("history has %d of 10 messages, and says that %d have expired", len(history), end.ExpiredThrough)
		}
		if len(history) > 0 {
			return fmt.Errorf("%d messages have outlived the retention", len(history))
		}
		return nil
	})
	c.Operate("network", "set", "--retention", "0")
	ledger.Post(c.Peers[0], "talk")
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {"start"}})
	awaitDeliveries(t, reader, 1)
	if expired := reader.Notices(httpapi.EventExpired); len(expired) != 1 || expired[0].Cursor.Seq != 10 || reader.Deliveries()[0].Seq != 11 {
		t.Errorf("want an expired event at #10 and then #11, got %+v and %+v", expired, reader.Deliveries())
	}
}

func TestStatusAndAlertsDescribeARunningNetwork(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	stop()
	ledger.Check(c.Peers[0])
	channel := c.Channels("room")[1]
	head := cluster.Must(c.Peers[0].Client.Heads(patient(t), channel))[0]
	words := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	// A new shard hands its lead to the first seat within seconds.
	cluster.Eventually(t, func() error { return containing(c.Leader(1).Name, c.Map().Shards[1].Seats[0]) })
	wantText(t, words(c.Operate("status", "--channel", channel)), "home shard 1", "leader "+c.Leader(1).Name, fmt.Sprint("head ", head.Seq))
	wantText(t, c.Operate("status"), "bridge-0", "bridge-1", "bridge-2", "LEADER")
	wantText(t, words(cluster.Run(t, "status", "--peer", c.Peers[1].Dir)), "state connected", "shard 1", channel)

	c.Bridges[2].Kill()
	wantText(t, c.Operate("status"), "bridge-2 does not answer")
}

func TestMistypedAddressesDoNotCutRunningBridgesOff(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	hosts, text := filepath.Join(t.TempDir(), "hosts.txt"), ""
	for _, bridge := range c.Map().Bridges[1:] {
		text += fmt.Sprintln(bridge.Name, cluster.FreeAddress(t), bridge.Key)
	}
	cluster.WriteFile(hosts, text)
	result := cluster.Try(t, "", "network", "add", hosts, "--dir", c.Dir)
	if _, err := c.Peers[0].Client.Send(patient(t), "talk", "", nil); err != nil {
		t.Fatalf("after %q a send ends with %v", result.Stdout, err)
	}
	wantFailure(t, result, "not at the new address")

	moved := c.Bridges[1]
	moved.Kill()
	cluster.WriteFile(hosts, strings.SplitAfter(text, "\n")[0])
	c.Operate("network", "add", hosts)
	if address := c.Map().Named(moved.Name).Address; address == moved.Address {
		t.Errorf("a stopped bridge is still at %s", address)
	}
	ledger.Post(c.Peers[0], "talk")
}
