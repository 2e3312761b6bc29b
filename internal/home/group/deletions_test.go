package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c *cluster) delete(id chain.ID) chain.ID {
	c.t.Helper()
	send := deletionOf(id)
	send.Epoch = c.netmap.EpochOf("club")
	ack := c.send(send)
	if ack.Problem != nil {
		c.t.Fatal(ack)
	}
	return chain.IDFromBytes(ack.Id)
}

// tombstones returns the node's set of shard 0, but for the traces.
func (n *node) tombstones() (all []apply.Tombstone) {
	for place := (store.Place{}); ; {
		page, through, err := n.host.Load().store.Deletions(0).After(place)
		if must(through, err) == (store.Place{}) {
			return all
		}
		for _, t := range page {
			if (!t.IsTrace() || t.IsClearing()) && t.AddsTo(all) {
				all = append(all, t)
			}
		}
		place = through
	}
}

// awaitTombstones leaves out the erasure with which an erase begins, so it takes the one that ends it.
func (c *cluster) awaitTombstones(count int, nodes ...*node) {
	c.t.Helper()
	isOpening := func(t apply.Tombstone) bool {
		return t.IsErasure() && slices.ContainsFunc(c.erased, func(done *wire.Erasure) bool {
			return done.User == t.Name().User && done.Epoch == t.Message.ID().Epoch() && t.Stamp().UnixMilli() < done.ThroughMs
		})
	}
	for _, n := range nodes {
		c.await(fmt.Sprint(n.name, " to have ", count, " tombstones"), func() bool { return len(slices.DeleteFunc(n.tombstones(), isOpening)) == count })
	}
}

// forceOnto seats three stopped nodes in the next epoch, which begins from the first, and starts them.
func (c *cluster) forceOnto(seats ...*node) {
	c.publish(func(m *netmap.Map) {
		m.Shards[0] = netmap.Shard{Seats: [3]string{seats[0].name, seats[1].name, seats[2].name}, Epoch: m.Shards[0].Epoch + 1, Survivor: seats[0].name, Empty: true}
	})
	c.start(seats...)
	c.awaitCleared(seats...)
}

func (c *cluster) wantKeyHeld(first *wire.Send, deleted chain.ID) {
	c.t.Helper()
	first.Epoch = c.netmap.EpochOf("club")
	if ack := c.send(first); ack.Problem.GetCode() != wire.Code_CODE_KEY_REUSED || chain.IDFromBytes(ack.Problem.Deleted) != deleted {
		c.t.Errorf("a retry of the deleted post got %v", ack)
	}
}

func TestBridgesOutsideAShardKeepItsDeletionsThroughARestoreOfAllItsSeats(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes[:3]...)
	seats, lostPost := c.nodes[:3], newSend("club", "lost", []byte("lost"))
	secret := c.save("club", "secret", []byte("secret"))
	must(0, seats[0].host.Load().Backup(t.Context(), "/backup"))
	lost := chain.IDFromBytes(c.send(lostPost).Id)
	first := c.delete(secret)
	c.delete(lost)
	c.await("two outsiders to have the set", func() bool {
		return len(slices.DeleteFunc(slices.Clone(c.nodes[3:]), func(n *node) bool { return len(n.tombstones()) < 2 })) == outsideKeepers
	})
	c.stop(seats...)
	seats[0].dir, seats[1].dir, seats[2].dir = "/backup", "/new", "/new"
	c.forceOnto(seats...)
	// With its first time, the deletion can only have been saved as the epoch began.
	c.wantHistory("club", []chain.ID{secret, chain.NewID(first.Stamp(), 0, 1, 2)}, seats...)
	if got := c.history(seats[1], "club"); !got[0].Erased() {
		t.Errorf("the channel has %q", got)
	}
	c.wantKeyHeld(lostPost, lost)
}

func TestARestoreKeepsTheKeyOfADeletedPostThatItLoses(t *testing.T) {
	t.Parallel()
	c, post := startCluster(t, 1), newSend("club", "secret", []byte("secret"))
	c.save("club", "kept", nil)
	must(0, c.nodes[0].host.Load().Backup(t.Context(), "/backup"))
	secret := chain.IDFromBytes(c.send(post).Id)
	c.delete(secret)
	// The other two can save the deletion alone, and both are about to lose it.
	logged, _ := c.awaitLeader().host.Load().Copies()
	c.await("the disk that stays to have logged the deletion", func() bool {
		copies, _ := c.nodes[1].host.Load().Copies()
		return copies[0].Index >= logged[0].Index
	})
	c.save("club", "only lost", nil)
	c.stop(c.nodes...)
	c.nodes[2].dir = "/new"
	c.restoreFrom(c.nodes[0], "/backup", time.Now())
	c.wantKeyHeld(post, secret)
	c.stop(c.awaitLeader())
	c.wantKeyHeld(newSend("club", "secret", []byte("secret")), secret)
	if id := c.save("club", "only lost", nil); id.Seq() != 2 {
		t.Errorf("a post that was lost and not deleted got seq %d", id.Seq())
	}
}

func TestALateBridgeHasARetryDeletedAndNoOtherPostUnderItsKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.beginAndStopSpares()
	survivor, late, retried := c.nodes[0], c.nodes[1:3], newSend("club", "retried", []byte("secret"))
	c.wantHistory("club", []chain.ID{c.save("club", "first", nil)}, c.nodes[:3]...)
	c.stop(survivor)
	c.delete(c.save("club", "reused", []byte("one text")))
	c.delete(chain.IDFromBytes(c.send(retried).Id))
	c.stop(late...)
	c.forceOnto(survivor, c.nodes[3], c.nodes[4])
	c.save("club", "reused", []byte("another text"))
	retried.Epoch = 1
	if ack := c.send(retried); ack.Problem != nil {
		t.Fatal("no bridge knows of the deletion, and the retry got ", ack)
	}
	c.start(late[0])
	c.await("the retry to be deleted", func() bool { return c.history(survivor, "club")[2].Erased() })
	if got := c.history(survivor, "club"); len(got) != 4 || got[1].Erased() {
		t.Errorf("the channel has %q", got)
	}
}

func TestADeletionOutlastsAForceThoughAPostHasTakenItsKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.beginAndStopSpares()
	survivor, secret := c.nodes[0], c.save("club", "secret", []byte("secret"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(survivor)
	deletion := deletionOf(secret)
	c.send(deletion)
	c.stop(c.nodes...)
	c.forceOnto(survivor, c.nodes[3], c.nodes[4])
	c.save("club", deletion.Content.Key, nil)
	c.start(c.nodes[1])
	c.await("the deletion", func() bool { return c.history(survivor, "club")[0].Erased() })
}

func TestABridgeThatIsUnseatedInMidRefillKeepsItsDeletions(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: newCluster(t, 5, 1)}
	c.beginAndStopSpares()
	survivor, full, keeper := c.nodes[0], c.nodes[1], c.nodes[2]
	secret := c.save("club", "secret", []byte("secret"))
	for _, dir := range []string{"/backup", "/same-backup"} {
		must(0, survivor.host.Load().Backup(t.Context(), dir))
	}
	c.wantHistory("club", []chain.ID{secret, c.delete(secret)}, c.nodes[:3]...)
	c.stop(c.nodes...)
	survivor.dir, full.dir = "/backup", "/new"
	full.setFree(1 << 20)
	c.force(survivor, true)
	c.startUnfillable(keeper)
	c.start(survivor, full)
	c.awaitDiscard(keeper)

	c.stop(c.nodes...)
	survivor.dir = "/same-backup"
	c.forceOnto(survivor, c.nodes[3], c.nodes[4])
	if c.history(survivor, "club")[0].Erased() {
		t.Fatal("a bridge that runs has known of the deletion")
	}
	c.start(keeper)
	c.await("the deletion", func() bool { return c.history(survivor, "club")[0].Erased() })
}

func (c *cluster) erase(user string) {
	c.await("the erasure", func() bool {
		answer := c.awaitLeader().host.Load().Erase(c.t.Context(), "operator", &wire.Erase{User: user})
		if answer.Problem == nil {
			c.erased = append(c.erased, answer.Done)
		}
		return answer.Problem == nil
	})
}

func TestAnErasureCoversAPostThatItsEpochLackedAndAForceBringsBack(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 6, 1)
			first, second := []*node{c.nodes[0], c.nodes[3], c.nodes[4]}, []*node{c.nodes[1], c.nodes[2], c.nodes[5]}
			c.beginAndStopSpares()
			c.wantHistory("club", []chain.ID{c.save("club", "shared", nil)}, c.nodes[:3]...)
			c.stop(first[0])
			c.save("club", "only in the first epoch", []byte("secret"))
			c.history(second[0], "club")
			c.stop(c.nodes...)
			c.forceOnto(first...)
			c.erase("ada")
			c.awaitTombstones(2, first[0])
			c.stop(first[1:]...)
			if late {
				c.stop(first[0])
			}
			c.forceOnto(second...)
			later := c.save("club", "after the erasure", nil)
			if late {
				c.start(first[0])
				c.await("the deletions", func() bool { return len(c.history(second[0], "club")) == 5 })
			}
			if got := c.history(second[0], "club"); len(got) != 5 || !got[0].Erased() || !got[1].Erased() || got[later.Seq()-1].Erased() {
				t.Errorf("the channel has %q", got)
			}
		})
	}
}

func TestRetentionTakesTombstonesFromEveryBridge(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.start(c.nodes...)
	old := c.save("club", "old", nil)
	c.delete(old)
	c.awaitTombstones(1, c.nodes...)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	c.awaitTombstones(0, c.nodes[:3]...)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 3600 })
	// An outsider learns the cutoff at its next merge.
	kept := c.save("club", "new", nil)
	c.delete(kept)
	c.await("the outsider to have only the new one", func() bool {
		all := c.nodes[3].tombstones()
		return len(all) == 1 && all[0].Message.ID() == kept
	})
}

func TestABridgeLetsGoOfASetThatItsKeepersHave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1)
	keepers := keepersOf(c.netmap, 0)[:netmap.Seats+outsideKeepers]
	other := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(keepers, c.netmap.Named(n.name)) })]
	c.start(c.nodes[1:]...)
	must(0, other.host.Load().store.Deletions(0).Add(apply.NewErasure("ada", chain.ID{})))
	c.awaitTombstones(1, c.nodes[1:]...)
	time.Sleep(4 * mergeInterval)
	c.awaitTombstones(1, other)
	c.start(c.nodes[0])
	c.awaitTombstones(1, c.nodes[0])
	c.awaitTombstones(0, other)
}

func TestADamagedTableOfASetCostsNoCopyAndNoTombstone(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	secret := c.save("club", "a key that only the set has", nil)
	c.delete(secret)
	c.awaitTombstones(1, c.nodes...)
	c.stop(c.nodes[:3]...)
	for _, n := range c.nodes[:3] {
		n.dir += "-new"
	}
	c.forceOnto(c.nodes[:3]...)
	for _, n := range c.nodes[2:] {
		c.rot(n, []byte("a key that only the set has"))
		h := n.host.Load()
		c.await("the table to be cut out", func() bool { return h.setsCut.Load() > 0 })
		c.awaitTombstones(1, n)
		c.wantNothingSetAside(n)
	}
}

func TestADeletionThatOnlyDamagedDataHasOutlastsAForce(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 5)
	survivor, victim := c.nodes[0], c.nodes[1]
	secret := c.save("club", "secret", []byte("a regretted post"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(survivor, c.nodes[3], c.nodes[4])
	c.wantHistory("club", []chain.ID{secret, c.delete(secret)}, victim)
	c.stop(c.nodes...)
	victim.wreck()
	c.forceOnto(survivor, victim, c.nodes[3])
	c.await("the deletion", func() bool { return c.history(survivor, "club")[0].Erased() })
}
