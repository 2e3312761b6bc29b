package group

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAForceFromEqualCopiesSavesPostsWithoutAWholeRefill(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	history := 0
	for channel, ids := range c.ids {
		history += len(ids) * len(textOf(channel, 1))
	}
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.save("ants", "after the force", nil)
	if sent := int(counted(c.survivor.host.Load().metrics.snapshotBytes)); sent >= history {
		t.Errorf("the first post waited for a copy of all %d bytes", sent)
	}
	c.wantHistory("bees", c.ids["bees"], c.nodes...)
}

func TestABridgeWithACopyFromBeforeAForceTakesTheSurvivorsSeat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.start(c.nodes...)
	survivor, other, returning, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	ids := []chain.ID{c.save("club", "before", nil)}
	c.wantHistory("club", ids, survivor, other, returning)
	c.stop(c.nodes...)
	c.forceOnto(survivor, other, added)
	ids = append(ids, c.save("club", "after", nil))
	c.publish(func(m *netmap.Map) {
		shard := &m.Shards[0]
		shard.Seats[0], shard.Since[0] = returning.name, m.Version
	})
	c.start(returning)
	c.awaitCleared(returning)
	c.wantHistory("club", ids, returning)
}
