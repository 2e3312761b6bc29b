package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// restoreFrom stops all, puts the survivor back on its backup, and forces the shard.
func (c *cluster) restoreFrom(survivor *node, backup string, forcedAt time.Time) {
	c.stop(c.nodes...)
	survivor.dir = backup
	c.publish(func(m *netmap.Map) {
		shard := &m.Shards[0]
		shard.Epoch, shard.Survivor, shard.Empty, shard.ForcedMs = shard.Epoch+1, survivor.name, true, forcedAt.UnixMilli()
	})
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
}

func TestAForceKeepsTheDeletionsOfTheCopiesThatItGivesUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	survivor := c.nodes[0]
	secret, kept := c.save("club", "secret", []byte("secret")), c.save("club", "kept", []byte("kept"))
	must(0, survivor.host.Load().Backup(t.Context(), "/backup"))
	deletion := deletionOf(secret)
	first, ofLost := c.send(deletion), c.send(deletionOf(c.save("club", "lost", nil)))
	if first.Problem != nil || ofLost.Problem != nil {
		t.Fatal(first, ofLost)
	}
	// A seat that had only logged the deletion would have it dated at the force.
	for _, n := range c.nodes {
		c.history(n, "club")
	}
	c.restoreFrom(survivor, "/backup", time.Now())
	again := chain.NewID(chain.IDFromBytes(first.Id).Stamp(), 0, 1, 3)
	c.wantHistory("club", []chain.ID{secret, kept, again}, c.nodes...)
	for _, n := range c.nodes {
		if got := c.history(n, "club"); !got[0].Erased() || got[1].Erased() || got[2].Deletes() != secret || string(got[2].User()) != "ada" {
			t.Errorf("%s has %q", n.name, got)
		}
	}
	deletion.Epoch = 1
	if ack := c.send(deletion); chain.IDFromBytes(ack.Id) != again {
		t.Errorf("the deletion's repeat gets %v", ack)
	}
}

func TestAnUnseatedBridgeThatComesBackHasItsDeletionsSavedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.start(c.nodes...)
	survivor, unseated := c.nodes[0], c.nodes[1:3]
	secret, kept := c.save("club", "secret", []byte("secret")), c.save("club", "kept", []byte("kept"))
	c.wantHistory("club", []chain.ID{secret, kept}, c.nodes[:3]...)
	// The bridges outside the shard would keep its deletions too, and bring them to the force.
	c.stop(survivor, c.nodes[3], c.nodes[4])
	for _, id := range []chain.ID{c.save("club", "lost", nil), secret} {
		if ack := c.send(deletionOf(id)); ack.Problem != nil {
			t.Fatal(ack)
		}
	}
	c.stop(unseated...)
	c.publish(func(m *netmap.Map) {
		m.Shards[0] = netmap.Shard{Seats: [3]string{survivor.name, "bridge-3", "bridge-4"}, Epoch: 1, Survivor: survivor.name}
	})
	c.start(survivor, c.nodes[3], c.nodes[4])
	after := c.save("club", "after the force", nil)
	c.served.Store(true)
	c.start(unseated...)
	c.await("the deletion", func() bool { return len(c.history(survivor, "club")) > 3 })
	// As after their next start.
	c.stop(unseated...)
	c.start(unseated...)
	c.awaitTombstones(3, c.nodes...)
	got := c.history(survivor, "club")
	if len(got) != 4 || !got[0].Erased() || got[1].Erased() || got[2].ID() != after || got[3].Deletes() != secret {
		t.Errorf("the channel has %q", got)
	}
}

// Applying is not synced, and a bridge without a seat never replays its log.
func TestAnUnseatedBridgeReturnsADeletionThatItHasOnlyLogged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	survivor, unseated := c.nodes[0], c.nodes[1:3]
	for _, n := range unseated {
		n.fs = vfs.NewCrashableMem()
	}
	c.start(c.nodes...)
	secret := c.save("club", "secret", []byte("secret"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(survivor)
	if ack := c.send(deletionOf(secret)); ack.Problem != nil {
		t.Fatal(ack)
	}
	c.losePower(0, unseated...)
	c.publish(func(m *netmap.Map) {
		m.Shards[0] = netmap.Shard{Seats: [3]string{survivor.name, "bridge-3", "bridge-4"}, Epoch: 1, Survivor: survivor.name}
	})
	c.start(survivor)
	c.save("club", "after the force", nil)
	c.served.Store(true)
	c.start(unseated...)
	c.await("the deletion", func() bool { return c.history(survivor, "club")[0].Erased() })
}

func TestAForceBackToAnEarlierEpochsCopyKeepsTheLaterEpochsDeletions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.start(c.nodes...)
	first, second := c.nodes[0], c.nodes[1]
	secret := c.save("club", "secret", []byte("secret"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(first)
	time.Sleep(2 * time.Second)
	c.wantHistory("club", []chain.ID{secret, c.save("club", "beyond the split", nil)}, second)
	c.stop(c.nodes[1:]...)
	force := func(survivor *node, seats ...*node) {
		c.publish(func(m *netmap.Map) {
			m.Shards[0] = netmap.Shard{Epoch: m.Shards[0].Epoch + 1, Survivor: survivor.name, Empty: true}
			for i, n := range seats {
				// So the new epoch's times lie before those of the other side, as if that had gone on.
				n.skew.Store(int64(-10 * time.Second))
				m.Shards[0].Seats[i] = n.name
			}
		})
		c.start(seats...)
		c.awaitCleared(seats...)
	}
	force(first, first, c.nodes[3], c.nodes[4])
	deletion := deletionOf(secret)
	deletion.Epoch, deletion.Content.ExpiresMs = 1, time.Now().Add(10*time.Second).UnixMilli()
	if ack := c.send(deletion); ack.Problem != nil {
		t.Fatal(ack)
	}
	c.stop(first, c.nodes[3], c.nodes[4])
	force(second, first, second, c.nodes[4])
	if got := c.history(second, "club"); !got[0].Erased() || got[1].Erased() {
		t.Errorf("the channel has %q", got)
	}
}

func TestAForceThatSeatsAnUnseatedBridgeAgainKeepsItsDeletions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.start(c.nodes...)
	survivor := c.nodes[0]
	secret := c.save("club", "secret", []byte("secret"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(survivor)
	if ack := c.send(deletionOf(secret)); ack.Problem != nil {
		t.Fatal(ack)
	}
	running := c.nodes[1:]
	for _, seats := range [][]*node{{survivor, c.nodes[3], c.nodes[4]}, c.nodes[:3]} {
		c.stop(running...)
		c.publish(func(m *netmap.Map) {
			m.Shards[0] = netmap.Shard{Seats: [3]string{seats[0].name, seats[1].name, seats[2].name}, Epoch: m.Shards[0].Epoch + 1, Survivor: survivor.name}
		})
		running = seats
		c.start(seats...)
		c.save("club", "beside "+seats[1].name, nil)
	}
	if got := c.history(survivor, "club"); len(got) != 4 || !got[0].Erased() {
		t.Errorf("the channel has %q", got)
	}
}

func TestARestoreDoesNotServeWhatHasExpiredSinceItsBackup(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		operator time.Duration
		seats    [3]time.Duration
		expired  bool
	}{
		{31 * day, [3]time.Duration{31 * day, 31 * day, 31 * day}, true},
		{365 * day, [3]time.Duration{0, 31 * day, 31 * day}, true},
		{29 * day, [3]time.Duration{365 * day, 365 * day, 365 * day}, false},
		{365 * day, [3]time.Duration{365 * day, 0, 0}, false},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 30 * 24 * 3600 })
			id, survivor := c.save("club", "old", nil), c.nodes[0]
			must(0, survivor.host.Load().Backup(t.Context(), "/backup"))
			c.stop(c.nodes...)
			for i, n := range c.nodes {
				n.dir = "/new-disk"
				n.skew.Store(int64(test.seats[i]))
			}
			c.restoreFrom(survivor, "/backup", time.Now().Add(test.operator))
			for _, n := range c.nodes {
				if cutoff := n.host.Load().seat(0).disk.Cutoff().All; cutoff > id.Stamp() != test.expired {
					t.Errorf("%s has its cutoff %v after the message", n.name, cutoff.Time().Sub(id.Time()))
				}
			}
			if slices.Min(test.seats[:]) == slices.Max(test.seats[:]) && len(c.history(survivor, "club")) == 0 != test.expired {
				t.Error("history does not go by the cutoff")
			}
		})
	}
}
