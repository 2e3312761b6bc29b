package group

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// wreck leaves a stopped node a database that cannot be opened.
func (n *node) wreck() {
	for _, manifest := range must(filepath.Glob(n.dir + "/db/MANIFEST-*")) {
		must(0, os.Remove(manifest))
	}
}

func (c *cluster) wantAsideToStay(n *node, because string) {
	c.t.Helper()
	if time.Sleep(2 * asideInterval); !n.hasSetAside() {
		c.t.Fatalf("damaged data was deleted although %s", because)
	}
}

func (c *cluster) awaitErasure(n *node) {
	c.t.Helper()
	c.await("the damaged data to go", func() bool { return !n.hasSetAside() })
}

// force begins the next epoch of shard 0, and waits until a node has noted that.
func (c *cluster) force(noting *node) {
	note := func() string { text, _ := os.ReadFile(noting.dir + "/db/epochs.1"); return string(text) }
	c.await("the first note", func() bool { return note() != "" })
	before := note()
	c.publish(func(m *netmap.Map) { m.Shards[0].Epoch, m.Shards[0].Survivor = m.Shards[0].Epoch+1, "bridge-0" })
	c.awaitCleared(c.nodes...)
	c.await("the next note", func() bool { return note() != before && note() != "" })
}

func TestDamagedDataGoesOnceAllThreeSeatsAreWhole(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	victim, away, ids := c.nodes[2], c.nodes[1], c.settle("club")["club"]
	victim.wreck()
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.stop(away)
	c.served.Store(true)
	c.wantAsideToStay(victim, "a seat is away")
	c.start(away)
	c.awaitErasure(victim)
	c.wantHistory("club", ids, c.nodes...)
}

func TestTwoDamagedSeatsKeepTheirDataThroughAForce(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.served.Store(true)
	c.settle("club")
	c.nodes[1].wreck()
	c.nodes[2].wreck()
	c.start(c.nodes...)
	c.wantAsideToStay(c.nodes[2], "its shard has stalled")
	c.force(c.nodes[2])
	c.wantAsideToStay(c.nodes[2], "a force may have lost some of it")
}

func TestDataThatIsDamagedAfterAForceGoes(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	victim := c.nodes[2]
	c.served.Store(true)
	// An ack needs only two seats, and a survivor that holds nothing would wait for the operator.
	c.wantHistory("club", []chain.ID{c.save("club", "k", nil)}, c.nodes...)
	c.force(victim)
	c.stop(victim)
	victim.wreck()
	c.start(victim)
	if !victim.hasSetAside() {
		t.Fatal("nothing was set aside")
	}
	c.awaitErasure(victim)
}

func TestAFormerSeatsDamagedDataStaysUntilTheMoveHasSettled(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	former := c.nodes[2]
	c.served.Store(true)
	c.save("club", "k", nil)
	c.publish(func(m *netmap.Map) { m.Shards[0].Seats[2], m.Shards[0].Since[2] = "bridge-3", m.Version })
	c.stop(former)
	former.wreck()
	c.start(former)
	c.wantAsideToStay(former, "its seat may have to come back")
	c.publish(func(m *netmap.Map) { m.Shards[0].Seen = m.Version })
	c.awaitErasure(former)
}

func TestAFormerSeatsDataFromBeforeAForceStaysOnceItIsDamaged(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	former := c.nodes[2]
	c.served.Store(true)
	c.save("club", "k", nil)
	c.publish(func(m *netmap.Map) {
		m.Shards[0] = netmap.Shard{Seats: [3]string{"bridge-0", "bridge-1", "bridge-3"}, Epoch: 1, Survivor: "bridge-0"}
	})
	must(0, former.host.Load().store.NoteEpochs(c.netmap))
	c.stop(former)
	former.wreck()
	c.start(former)
	c.wantAsideToStay(former, "a force may have lost some of it")
}

// Its old map gives it a seat, in an epoch of which it never gets anything.
func TestDamagedDataGoesFromABridgeThatStartedAfreshWithAMapFromBeforeAForce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	fresh := c.nodes[2]
	fresh.fs, fresh.dir = vfs.Default, t.TempDir()
	t.Cleanup(func() { c.stop(fresh) })
	c.served.Store(true)
	c.start(fresh)
	note := func() string { text, _ := os.ReadFile(fresh.dir + "/db/epochs.1"); return string(text) }
	c.await("the empty seat", func() bool { _, held, _ := fresh.host.Load().store.Holds(0); return held && note() != "" })
	before := note()
	c.publish(func(m *netmap.Map) {
		m.Shards[0] = netmap.Shard{Seats: [3]string{"bridge-0", "bridge-1", "bridge-3"}, Epoch: 1, Survivor: "bridge-0"}
	})
	c.await("the next note", func() bool { return note() != before && note() != "" })
	c.stop(fresh)
	fresh.wreck()
	c.start(fresh)
	c.awaitErasure(fresh)
}

func TestOnlyTheNetworksOwnDamagedFoldersGo(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	dir := c.nodes[0].dir
	for name, note := range map[string]string{
		"damaged-1": "", "damaged-2": identity.Of(identity.Generate()).String() + " 00\n", "damaged-3-keep": "",
	} {
		must(0, os.Mkdir(filepath.Join(dir, name), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, name, "epochs.1"), []byte(note), 0o600))
	}
	c.served.Store(true)
	c.await("its own to go", func() bool { _, err := os.Stat(dir + "/damaged-1"); return err != nil })
	time.Sleep(asideInterval)
	if left := must(filepath.Glob(dir + "/damaged-*")); len(left) != 2 {
		t.Errorf("only %v are left", left)
	}
}
