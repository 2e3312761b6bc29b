package group

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stage gives a stopped seat a new disk, on which a refill has got as far as some runs.
func (c stalled) stage(runs map[string]chain.Run) {
	c.survivor.dir += "-new"
	folder := must(store.Lock(c.survivor.fs, c.survivor.dir))
	defer folder.Close()
	opened := must(folder.Open(c.netmap, slog.New(slog.DiscardHandler)))
	defer opened.Close()
	disk, _, err := opened.Load(0)
	for channel, run := range runs {
		must(0, must(disk, err).Stage(0, channel, run))
	}
}

func TestARefillThatMeetsDamageUnderRetentionCostsNoOtherData(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startOnDisk(t, 3)}
	c.survivor = c.nodes[2]
	old := c.save("ants", "old", nil)
	c.wantHistory("ants", []chain.ID{old}, c.nodes...)
	runs := map[string]chain.Run{"ants": must(c.survivor.host.Load().seat(0).disk.Page("ants", 0, 1))}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	for _, n := range c.nodes {
		c.await(n.name+" to let it expire", func() bool { return uint64(n.host.Load().seat(0).disk.Cutoff().All) > uint64(old.Stamp()) })
		must(n.host.Load().seat(0).disk.Sweep(""))
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 3600 })
	for _, n := range c.nodes {
		c.await(n.name+" to keep more", func() bool { return time.Duration(n.host.Load().seat(0).retention.Load()) == time.Hour })
	}
	var ids []chain.ID
	for seq := 1; seq <= 12; seq++ {
		ids = append(ids, c.save("bees", fmt.Sprint(seq), textOf("bees", seq)))
	}
	c.wantHistory("bees", ids, c.nodes...)
	runs["bees"] = must(c.survivor.host.Load().seat(0).disk.Page("bees", 0, 12))
	// Storing this makes the refill read the damaged message.
	deletion := newSend("bees", "deletion", ids[4][:])
	deletion.Content.Kind = wire.Kind_KIND_DELETION
	ids = append(ids, chain.IDFromBytes(c.send(deletion).Id))
	c.wantHistory("bees", ids, c.nodes...)
	c.stop(c.nodes...)
	c.on(c.nodes[0]).dropLog()
	c.on(c.nodes[1]).dropLog()
	c.stage(runs)
	// Opening turns the write-ahead log into tables.
	c.write(func(replica.Saved) *replica.Write { return &replica.Write{Hard: new(savepb.Hard)} })
	c.flip(ids[3], true) // The first of its block, as in spoilBees.
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.wantHistory("bees", ids, c.nodes...)
	if counted(c.survivor.host.Load().metrics.damage) > 0 {
		t.Error("the bridge has set its whole database aside")
	}
}
