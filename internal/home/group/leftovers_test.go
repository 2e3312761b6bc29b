package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAFormerSeatsDataGoesOnlyWhenItIsProvedSpare(t *testing.T) {
	t.Parallel()
	const recovering, forced, spare, kept = 0, 1, 2, 3
	c := newCluster(t, 4, 4)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	former := c.nodes[0].host.Load()
	// A seat is cleared before the first election, and a copy without a log is not kept.
	c.await("a log of every shard", func() bool {
		copies, _ := former.Copies()
		return len(copies) == len(c.netmap.Shards)
	})
	holds := func(shard uint32) bool {
		_, held, err := former.store.Holds(shard)
		return must(held, err)
	}
	c.publish(func(m *netmap.Map) {
		for shard := range m.Shards {
			if m.Shards[shard].Seen = m.Version; shard != kept {
				m.Shards[shard].Seats[0], m.Shards[shard].Since[0] = "bridge-3", m.Version
			}
		}
		m.Shards[recovering].Seen--
		m.Shards[forced].Epoch, m.Shards[forced].Survivor = 1, "bridge-1"
	})
	if time.Sleep(4 * spaceInterval); !holds(spare) {
		t.Fatal("a copy was deleted while nobody served its shard")
	}
	c.served.Store(true)
	c.await("the spare copy to go", func() bool { return !holds(spare) })
	time.Sleep(4 * spaceInterval)
	for _, shard := range []uint32{recovering, forced, kept} {
		if !holds(shard) {
			t.Errorf("the copy of shard %d has gone too", shard)
		}
	}
}

func TestAFormerSeatsDamagedTableHoldsUpNoPurge(t *testing.T) {
	t.Parallel()
	const regretted, onlyCopy = "a regretted post", "a post that a force may have lost"
	root, c := t.TempDir(), newCluster(t, 4, 2)
	for _, n := range c.nodes {
		n.fs, n.dir = vfs.Default, root+"/"+n.name
	}
	c.start(c.nodes...)
	former, lost, channel := c.nodes[2], 1-c.netmap.Home("club"), "other"
	for c.netmap.Home(channel) != lost {
		channel += "s"
	}
	id := c.save(channel, "k", []byte(onlyCopy))
	c.history(former, channel)
	c.publish(func(m *netmap.Map) {
		m.Shards[lost] = netmap.Shard{Seats: [3]string{"bridge-0", "bridge-1", "bridge-3"}, Epoch: 1, Survivor: "bridge-0"}
	})
	c.rot(former, append(id[:], make([]byte, 32)...))
	c.awaitCleared(former)
	h := former.host.Load()
	must(0, h.store.Scrub(t.Context()))
	post := c.save("club", "regretted", []byte(regretted))
	// Each flush adds to what the next compaction takes, with the damaged table.
	for i := range 8 {
		c.save("club", fmt.Sprint(i), nil)
		c.history(former, "club")
		must(0, h.store.Purge(t.Context(), new(store.Residue)))
	}
	c.send(deletionOf(post))
	c.history(former, "club")
	time.Sleep(4 * spaceInterval)
	// A folder of damaged data would not show this, since the table alone is cut out after a while.
	if _, held, err := h.store.Holds(lost); !must(held, err) {
		t.Fatal("the copy was given up while nobody served its shard")
	}
	c.served.Store(true)
	c.awaitGone(regretted, &node{dir: former.dir + "/db"})
	c.await("the damaged table to go", func() bool { return len(must(h.store.Rots())) == 0 })
	c.wantAsideToStay(former, "a force may have lost some of it")
	if len((&node{dir: former.dir + "/damaged-1"}).filesWith(onlyCopy)) == 0 {
		t.Error("the former seat's messages have gone")
	}
}
