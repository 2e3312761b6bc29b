package group

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (n *node) memory() *vfs.MemFS { return vfs.Root(n.fs).(*vfs.MemFS) }

// copyDisk returns what a power cut would leave now, with some share of the unsynced data.
func (n *node) copyDisk(unsyncedPercent int) vfs.FS {
	return n.memory().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
}

// losePower cuts the nodes off first, so that no other hears from them after their disks are copied.
func (c *cluster) losePower(unsyncedPercent int, nodes ...*node) {
	hosts, disks := make([]*Host, len(nodes)), make([]vfs.FS, len(nodes))
	for i, n := range nodes {
		n.cut.Store(true)
		hosts[i] = n.host.Load()
		// A seat answers nothing once its loop has ended, and ending it syncs nothing.
		hosts[i].seat(0).cancel()
	}
	for i, n := range nodes {
		hosts[i].seat(0).running.Wait()
		disks[i] = n.copyDisk(unsyncedPercent)
	}
	c.stop(nodes...)
	for i, n := range nodes {
		n.fs = disks[i]
		n.cut.Store(false)
	}
}

func counted(counter prometheus.Counter) float64 {
	var metric dto.Metric
	_ = counter.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestAnAckedMessageSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCrashable(t)
	var ids []chain.ID
	for round := range 6 {
		for range 10 {
			ids = append(ids, c.save("club", fmt.Sprint(len(ids)), make([]byte, 3000)))
		}
		c.losePower(round%3*40, c.nodes...)
		c.start(c.nodes...)
		c.wantHistory("club", ids, c.nodes...)
	}
}

func TestEitherBridgeInAnAckHasTheMessageSynced(t *testing.T) {
	t.Parallel()
	for which := range 2 {
		c := startCrashable(t)
		c.nodes[2].cut.Store(true)
		ack := c.send(newSend("club", "a", []byte("kept")))
		c.losePower(0, c.nodes...)
		keeper := ack.SavedBy[which]
		for _, n := range c.nodes {
			if n.name != keeper && slices.Contains(ack.SavedBy, n.name) {
				n.fs = vfs.NewCrashableMem()
			}
		}
		c.start(c.nodes...)
		for _, n := range c.nodes {
			if records := c.history(n, "club"); len(records) != 1 || records[0].ID() != chain.IDFromBytes(ack.Id) {
				t.Fatalf("with only %s's disk left of %v, %s has %d messages", keeper, ack.SavedBy, n.name, len(records))
			}
		}
	}
}

func TestFaultsOfOneBridgeUnderLoad(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *cluster, l *load, victim *node){
		"power loss": func(c *cluster, l *load, victim *node) {
			c.losePower(50, victim)
			l.flows()
			c.start(victim)
		},
		"cut off": func(_ *cluster, l *load, victim *node) {
			victim.cut.Store(true)
			l.flows()
			victim.cut.Store(false)
		},
		"old disk": func(c *cluster, l *load, victim *node) {
			old := victim.copyDisk(0)
			l.flows()
			c.stop(victim)
			victim.fs = old
			c.start(victim)
		},
		"empty disk": func(c *cluster, _ *load, victim *node) {
			c.stop(victim)
			victim.fs = vfs.NewCrashableMem()
			c.start(victim)
		},
		"drained": func(c *cluster, l *load, victim *node) {
			if err := victim.host.Load().HandOver(c.t.Context()); err != nil {
				c.t.Fatal(err)
			}
			for range 5 {
				if l.flows(); c.leader(0) == victim {
					c.t.Fatal("a draining bridge leads")
				}
			}
		},
		"clock a day ahead, then behind": func(c *cluster, l *load, victim *node) {
			for _, skew := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
				victim.skew.Store(int64(skew))
				l.flows()
				if off := time.Since(c.save("club", skew.String(), nil).Time()).Abs(); off > 10*time.Second {
					c.t.Errorf("a message is stamped %v from true time", off)
				}
			}
		},
	} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				t.Parallel()
				c := startCrashable(t)
				l, victim := c.startLoad(), c.awaitLeader()
				if role == "follower" {
					victim = c.followers(victim)[1]
				}
				fault(c, l, victim)
				l.flows()
				l.check(c.nodes...)
			})
		}
	}
}

// fill saves more than the log keeps, and more than a memtable holds at first.
func (c *cluster) fill(channel string) (ids []chain.ID) {
	for i := range 3 * replica.MostKeepBytes / chain.MaxPayloadBytes {
		ids = append(ids, c.save(channel, fmt.Sprint(i), make([]byte, chain.MaxPayloadBytes)))
	}
	return ids
}

func TestASeatBehindTheLogGetsOnlyWhatItLacks(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	away := c.nodes[2]
	early := c.fill("early")
	c.wantHistory("early", early, away)
	c.stop(away)
	time.Sleep(time.Second) // The leader keeps its log for a seat that it has just heard from.
	late := c.fill("late")
	l := c.startLoad()
	c.start(away)
	c.wantHistory("late", late, away)
	sent := 0.0
	for _, n := range c.nodes[:2] {
		sent += counted(n.host.Load().metrics.snapshotBytes)
	}
	if away.rebuilt.Load() == 0 || sent > 1.5*3*replica.MostKeepBytes {
		t.Errorf("%d snapshots sent %.0f bytes, for %d missed", away.rebuilt.Load(), sent, 3*replica.MostKeepBytes)
	}
	// With the first leader gone, the refilled seat must know every send key.
	c.awaitCleared(away)
	c.stop(c.nodes[0])
	if err := c.nodes[1].host.Load().HandOver(t.Context()); err != nil {
		t.Fatal(err)
	}
	if id := c.save("late", "0", make([]byte, chain.MaxPayloadBytes)); id != late[0] {
		t.Errorf("a repeat got %v, not %v", id, late[0])
	}
	l.check(c.nodes[1:]...)
}

func TestDamagedDataIsSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	victim, ids := c.nodes[1], c.fill("club")
	for round, damage := range []struct {
		suffix string
		at     func(size int64) int64
	}{
		{".sst", func(size int64) int64 { return size / 2 }},
		{"MANIFEST", func(int64) int64 { return 10 }},
	} {
		c.wantHistory("club", ids, victim)
		c.stop(victim)
		// Opening turns the write-ahead log into tables.
		c.start(victim)
		c.stop(victim)
		victim.garble(damage.suffix, damage.at)
		c.start(victim)
		c.await("the damage to be found", func() bool {
			for seq := range uint64(len(ids)) {
				if run, problem := victim.host.Load().Page("club", 0, seq, seq+1); problem == nil && run.Record(seq+1).ID() != ids[seq] {
					t.Fatalf("seq %d is wrong", seq+1)
				}
			}
			_, err := victim.fs.Stat(fmt.Sprint(victim.dir, "/damaged-", round+1))
			return err == nil
		})
		c.awaitCleared(victim)
	}
	c.wantHistory("club", ids, victim)
}

func TestReplacingSeatsUnderLoad(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 5)
	ids, l := c.fill("club"), c.startLoad()
	// The leader goes, then a follower, and then the first comes back with its old disk.
	for _, move := range [][2]int{{0, 3}, {1, 4}, {2, 0}} {
		newcomer := c.nodes[move[1]]
		newcomer.forgetApplied()
		c.publish(func(m *netmap.Map) { m.Shards[0].Seats[move[0]] = newcomer.name })
		c.awaitCleared(newcomer)
		l.flows()
	}
	l.check(c.nodes[0], c.nodes[3], c.nodes[4])
	c.wantHistory("club", ids, c.nodes[0], c.nodes[3], c.nodes[4])
	if ack := attempt(c.nodes[1].host.Load(), newSend("club", "retired", nil)); ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a retired bridge answered %v", ack)
	}
}

func TestARestoredBackupBeginsANewEpoch(t *testing.T) {
	t.Parallel()
	c := startCrashable(t)
	survivor := c.nodes[1]
	kept := []chain.ID{c.save("club", "a", nil), c.save("club", "b", nil)}
	c.wantHistory("club", kept, survivor)
	if err := survivor.host.Load().Backup(t.Context(), "/backups/one"); err != nil {
		t.Fatal(err)
	}
	lost := c.save("club", "c", []byte("after the backup"))
	c.wantHistory("club", append(kept[:2:2], lost), c.nodes...)
	oldDisk := c.nodes[2].copyDisk(0)
	c.losePower(0, survivor)
	survivor.dir = "/backups/one"
	c.publish(func(m *netmap.Map) {
		m.Shards[0].Epoch, m.Shards[0].Survivor, m.Shards[0].Empty = 1, survivor.name, true
	})
	c.start(survivor)
	c.awaitCleared(c.nodes...)
	kept = append(kept, c.save("club", "c", []byte("another")))
	if kept[2].Seq() != 3 || kept[2].Epoch() != 1 || c.save("club", "a", nil) != kept[0] {
		t.Errorf("the new epoch gave %v", kept[2])
	}
	c.wantHistory("club", kept, c.nodes...)

	// Disks of the old epoch come back much later, the survivor's too.
	for n, disk := range map[*node]vfs.FS{c.nodes[2]: oldDisk, survivor: survivor.fs} {
		c.stop(n)
		n.fs, n.dir = disk, "/data"
		c.start(n)
		c.wantHistory("club", kept, n)
	}
	span := c.locate(c.nodes[0], &wire.Query{Channel: "club", After: chain.CursorAt(lost)})
	if span.ResetTo == nil || span.ResetTo.Seq != 0 || span.After.Seq != 0 || span.Through != 3 || span.Epoch != 1 {
		t.Errorf("a cursor at a lost message gives %v", span)
	}
	if _, problem := c.nodes[0].host.Load().Page("club", 0, 0, 1); problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a page of the old epoch: %v", problem)
	}
}

func TestWithoutAQuorumNothingIsAcknowledgedOrConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "a", nil)
	leader := c.awaitLeader()
	leader.cut.Store(true)
	if ack := attempt(leader.host.Load(), newSend("club", "b", nil)); ack.Problem == nil {
		t.Errorf("a lone leader answered %v", ack)
	}
	if spans, problem := leader.host.Load().Locate(t.Context(), 0, []*wire.Query{{Channel: "club"}}); problem == nil {
		t.Errorf("a lone leader answered %v", spans)
	}
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	setFree := func(n *node, bytes uint64) {
		n.memory().TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: bytes})
	}
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	l := c.startLoad()
	setFree(c.nodes[0], 1<<20)
	c.await("the full leader to hand over", func() bool { return c.awaitLeader() != c.nodes[0] })
	l.flows()
	applied := c.nodes[0].host.Load().Status()[0].Applied
	l.flows()
	if now := c.nodes[0].host.Load().Status()[0].Applied; now != applied {
		t.Errorf("a full seat went on from entry %d to %d", applied, now)
	}
	if !c.nodes[0].host.Load().Status()[0].DiskLow || c.nodes[1].host.Load().Status()[0].DiskLow {
		t.Error("the seats' status does not say which is full")
	}
	setFree(c.nodes[1], 700<<20)
	var problem *wire.Problem
	c.await("a refusal", func() bool {
		problem = c.send(newSend("club", fmt.Sprint(rand.Int()), nil)).Problem
		return problem != nil
	})
	if problem.Code != wire.Code_CODE_DISK_FULL || problem.RetryMs == 0 {
		t.Errorf("with two disks full: %v", problem)
	}
	c.locate(c.nodes[2], &wire.Query{Channel: "club"})
	setFree(c.nodes[0], 50<<30)
	setFree(c.nodes[1], 50<<30)
	l.flows()
	l.check(c.nodes...)
}

func TestFailedSyncsAreFatalAndNeverAcknowledged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	var failing [3]atomic.Bool
	for i, n := range c.nodes {
		n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing[i].Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	for i, wantSaved := range []bool{true, false} {
		failing[i].Store(true)
		// A host that has halted cannot be closed.
		t.Cleanup(func() { c.nodes[i].host.Swap(nil).cancel() })
		limit := map[bool]time.Duration{true: patience, false: 2 * time.Second}[wantSaved]
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		ack := c.trySave(ctx, 0, newSend("club", fmt.Sprint(i), nil))
		if cancel(); (ack != nil) != wantSaved || slices.Contains(ack.GetSavedBy(), c.nodes[i].name) {
			t.Errorf("with %d disks failing: %v", i+1, ack)
		}
		if err := <-c.nodes[i].fatal; !strings.Contains(err.Error(), "no space") {
			t.Errorf("the failure is %q", err)
		}
	}
}
