package group

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// startWithDamageUnderRetention is startWithDamageToKeep for a shard that has swept an older message.
func startWithDamageUnderRetention(t *testing.T) (c stalled, keeper *node) {
	aged := startLongAgo(t, 3)
	expired := aged.saveAs("ada", &wire.Content{Key: "old"})
	aged.restartAt(0)
	c, keeper = stalled{aged.cluster, aged.nodes[0], map[string][]chain.ID{}}, aged.nodes[2]
	for seq := 1; seq <= 12; seq++ {
		c.ids["bees"] = append(c.ids["bees"], c.save("bees", fmt.Sprint(seq), textOf("bees", seq)))
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 7 * 24 * 3600 })
	for _, n := range c.nodes {
		c.await(n.name+" to sweep", func() bool {
			disk := n.host.Load().seat(0).disk
			c.save("ants", fmt.Sprint(must(disk.Head("ants")).ID), nil)
			return must(disk.Cutoff(), disk.Expire(t.Context())) > 0 && must(disk.Find(apply.Name{Channel: "club", ID: expired})) == nil
		})
	}
	c.wantAll(c.nodes...)
	c.stop(keeper)
	deletion := newSend("bees", "deletion", c.ids["bees"][4][:])
	deletion.Content.Kind = wire.Kind_KIND_DELETION
	c.ids["bees"] = append(c.ids["bees"], chain.IDFromBytes(c.send(deletion).Id))
	c.wantAll(c.survivor)
	c.stop(c.nodes...)
	c.start(keeper) // Opening turns the write-ahead log into tables.
	c.stop(keeper)
	stalled{c.cluster, keeper, c.ids}.spoil(c.ids["bees"][4], true)
	full := c.nodes[1]
	full.fs, full.dir = vfs.NewMem(), "/new"
	full.setFree(1 << 20)
	c.force(c.survivor, false)
	return c, keeper
}

func TestARefillThatMeetsDamageUnderRetentionCostsNoOtherData(t *testing.T) {
	t.Parallel()
	for name, hasSpare := range map[string]bool{"beside a thin spare": true, "without a spare": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keeper := startWithDamageUnderRetention(t)
			c.start(c.nodes...)
			host := keeper.host.Load()
			c.await("the damage to be met", func() bool { return len(must(host.seat(0).disk.Rots())) > 0 })
			if !hasSpare {
				must(0, host.seat(0).disk.DropSpare())
			}
			c.nodes[1].setFree(50 << 30)
			if c.wantAll(c.nodes...); counted(host.metrics.damage) > 0 {
				t.Error("one bad block has cost the bridge all its data")
			}
		})
	}
}
