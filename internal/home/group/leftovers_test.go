package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAFormerSeatsDataGoesOnlyWhenItIsProvedSpare(t *testing.T) {
	t.Parallel()
	const recovering, forced, spare, kept = 0, 1, 2, 3
	c := newCluster(t, 4, 4)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	former := c.nodes[0].host.Load()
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
