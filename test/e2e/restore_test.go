package e2e

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// Under the old map they would give new messages the numbers of lost ones, and tell nobody.
func TestRestoredBackupsWaitToBeForcedAndResetWhoeverIsAhead(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	kept := ledger.Post(c.Peers[0], "talk").Ack
	ledger.Check(c.Peers...)
	backups := t.TempDir()
	for _, bridge := range c.Bridges {
		cluster.Run(t, "backup", "--admin", bridge.Admin, "--key", filepath.Join(c.Dir, "config", bridge.Name+".pem"), filepath.Join(backups, bridge.Name))
	}
	lost := cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "lost", nil))
	survivor := c.Leader(0)
	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
	}
	for _, bridge := range c.Bridges {
		must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(backups, bridge.Name))))
		bridge.Launch()
	}
	cluster.Eventually(t, func() error {
		if status := cluster.Try(t, "", "status", "--dir", c.Dir).Stdout; !strings.Contains(status, "new, empty or restored") {
			return fmt.Errorf("no seat asks for an operator:\n%s", status)
		}
		return nil
	})

	cluster.Run(t, "network", "force", "all", "--survivor", survivor.Name, "--dir", c.Dir, "--yes")
	c.AwaitHealthy()
	if post := ledger.Post(c.Peers[0], "talk"); post.Ack.Seq != 2 || post.Ack.ID.Epoch() != 1 {
		t.Errorf("the first post after the restore got %+v", post.Ack)
	}

	for after, wantResets := range map[shardline.ID]int{kept.ID: 0, lost.ID: 1} {
		reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {after.String()}})
		awaitDeliveries(t, reader, 1)
		resets := reader.Notices(httpapi.EventReset)
		if len(resets) != wantResets || wantResets > 0 && resets[0].Cursor.Seq != 0 || reader.Deliveries()[0].Seq != uint64(2-wantResets) {
			t.Errorf("after #%d: want %d resets to the start and then what follows, got %+v and %+v", after.Seq(), wantResets, resets, reader.Deliveries())
		}
	}
}

// awaitStall waits until a seat gives the cause, and checks that no shard has a leader.
func awaitStall(t *testing.T, c *cluster.Cluster, cause string) {
	t.Helper()
	cluster.Eventually(t, func() error { return containing(cluster.Try(t, "", "status", "--dir", c.Dir).Stdout, cause) })
	wantFailure(t, cluster.Try(t, "", "network", "check", "--dir", c.Dir), "shard 0 has no leader")
}

// wantResetBy posts, and checks that the reader, who has had some messages, gets one reset and then that post.
func wantResetBy(t *testing.T, writer *cluster.Node, reader *cluster.Reader, had int, resetTo uint64) {
	t.Helper()
	post := cluster.NewLedger(t).Post(writer, "talk")
	awaitDeliveries(t, reader, had+1)
	resets, next := reader.Notices(httpapi.EventReset), reader.Deliveries()[had]
	if len(resets) != 1 || resets[0].Cursor.Seq != resetTo || next.Seq != resetTo+1 || next.ID != post.Ack.ID {
		t.Errorf("want a reset to #%d and then %v, got %+v and %+v", resetTo, post.Ack.ID, resets, next)
	}
}

func TestAShardThatHasLostAllThreeDisksWaitsToBeForced(t *testing.T) {
	t.Parallel()
	for name, wholeHosts := range map[string]bool{"data folders": false, "whole hosts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
			reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}})
			cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "lost", nil))
			if awaitDeliveries(t, reader, 1); wholeHosts {
				c.AwaitHealthy()
			}
			for _, bridge := range c.Bridges {
				bridge.Kill()
				if bridge.Wipe(); wholeHosts {
					must(os.Remove(filepath.Join(c.Dir, "config", bridge.Name+".map.witness")))
					c.CopyMapTo(bridge)
				}
			}
			for _, bridge := range c.Bridges {
				bridge.Launch()
			}
			awaitStall(t, c, "has begun before")
			c.Operate("network", "force", "all", "--survivor", c.Bridges[0].Name, "--empty", "--yes")
			wantResetBy(t, c.Peers[0], reader, 1, 0)
		})
	}
}

func TestABackupRestoredASecondTimeWaitsForASecondForce(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}})
	cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "kept", nil))
	survivor, backup := c.Leader(0), filepath.Join(t.TempDir(), "backup")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	force := func() { c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes") }
	restore := func() {
		for _, bridge := range c.Bridges {
			bridge.Kill()
			bridge.Wipe()
		}
		must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
		startWithTheMap(c)
	}
	restore()
	force()
	cluster.Eventually(t, func() error {
		_, err := c.Peers[0].Client.Send(patient(t), "talk", "lost", nil)
		return err
	})
	awaitDeliveries(t, reader, 2)

	restore()
	awaitStall(t, c, "has begun before")
	force()
	// The backup knows nothing of epoch 1, but the reader's cursor says where that forked.
	wantResetBy(t, c.Peers[0], reader, 2, 1)
}

func TestThreePlainCopiesOfTheDataFoldersWaitToBeForced(t *testing.T) {
	t.Parallel()
	c, copies := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t.TempDir()
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}})
	whileStopped := func(work func(bridge *cluster.Node, copied string)) {
		for _, bridge := range c.Bridges {
			bridge.Interrupt()
			work(bridge, filepath.Join(copies, bridge.Name))
		}
		for _, bridge := range c.Bridges {
			bridge.Launch()
		}
	}
	whileStopped(func(bridge *cluster.Node, copied string) { must(os.CopyFS(copied, os.DirFS(bridge.Dir))) })
	cluster.NewLedger(t).Post(c.Peers[0], "talk")
	awaitDeliveries(t, reader, 1)
	whileStopped(func(bridge *cluster.Node, copied string) {
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(copied)))
	})
	awaitStall(t, c, "gone back to an old copy")
	// The first bridge to stop has had its seat vacated, so the others have later copies.
	c.Operate("network", "force", "all", "--survivor", "bridge-0,bridge-1,bridge-2", "--yes")
	wantResetBy(t, c.Peers[0], reader, 1, 0)
}

func TestABridgeFreesTheRoomOfASeatThatHasMoved(t *testing.T) {
	t.Parallel()
	const posts, payloadBytes = 60, 100 << 10
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	for i := range posts {
		cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, payloadBytes)))
	}
	former := c.Leader(0)
	// A restart turns the write-ahead log into tables.
	former.Terminate()
	former.Start()
	tableBytes := func() (sum int64) {
		for _, table := range cluster.Must(filepath.Glob(filepath.Join(former.Dir, "db", "*.sst"))) {
			if info, err := os.Stat(table); err == nil {
				sum += info.Size()
			}
		}
		return sum
	}
	if held := tableBytes(); held < posts*payloadBytes {
		t.Fatalf("%s holds only %d bytes before the move", former.Name, held)
	}
	spare := c.AddBridge("spare")
	c.Operate("network", "move", "0", former.Name, spare.Name)
	cluster.Eventually(t, func() error {
		if held := tableBytes(); held > payloadBytes {
			return fmt.Errorf("%s still holds %d bytes", former.Name, held)
		}
		return nil
	})

	c.Operate("network", "move", "0", spare.Name, former.Name)
	if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}}); len(history) != posts {
		t.Errorf("%d of %d messages are left", len(history), posts)
	}
}

func TestUpSaysThatEmptiedBridgesNeedAForce(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Stop()
	for _, bridge := range c.Bridges {
		bridge.Wipe()
	}
	wantFailure(t, cluster.Try(t, "", "up", "--dir", c.Dir), "has begun before")
	var forcing sync.WaitGroup
	defer forcing.Wait()
	forcing.Go(func() {
		// It is refused until the bridges answer.
		for deadline := time.Now().Add(cluster.Patience); time.Now().Before(deadline) && c.Map().Shards[0].Epoch == 0; {
			networkIn(t, c.Dir, "force", "all", "--survivor", "bridge-0", "--empty", "--yes")
		}
	})
	c.Start("--hold")
	if post := cluster.NewLedger(t).Post(c.Peers[0], "talk"); post.Ack.ID.Epoch() != 1 {
		t.Errorf("the first post got %+v", post.Ack)
	}
}

func TestOnlyARetentionThatKeepsLessNeedsAYes(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	for _, shorter := range []string{"30m", "29m"} {
		before := c.Map().Signed
		wantFailure(t, cluster.Try(t, "", "network", "set", "--retention", shorter, "--dir", c.Dir), "delete every message older than "+shorter)
		if c.Map().Signed != before {
			t.Errorf("a retention of %s was signed unasked", shorter)
		}
		c.Operate("network", "set", "--retention", shorter, "--yes")
	}
	c.Operate("network", "set", "--user-message-rate", "100")
	c.Operate("network", "set", "--retention", "1h")
	c.Operate("network", "set", "--retention", "0")
	wantFailure(t, cluster.Try(t, "", "network", "set", "--yes", "--dir", c.Dir), "name a setting")
}
