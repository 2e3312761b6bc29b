package group

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func (n *node) hasSpare() bool {
	_, err := n.fs.Stat(n.dir + "/db/spare-0")
	return err == nil
}

// startBesideAFullSeat forces a shard whose second seat is empty, and too full ever to refill.
func startBesideAFullSeat(t *testing.T, prepare func(keeper *node)) (c stalled, full, keeper *node) {
	c = stalled{cluster: startCluster(t, 1)}
	c.ids = map[string][]chain.ID{"club": {c.save("club", "a", nil), c.save("club", "b", nil)}}
	c.wantAll(c.nodes...)
	c.survivor, full, keeper = c.nodes[0], c.nodes[1], c.nodes[2]
	c.stop(c.nodes...)
	full.dir = "/new"
	full.setFree(1 << 20)
	prepare(keeper)
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.awaitWaiting(full, replica.WaitingForLog)
	return c, full, keeper
}

func TestAfterAForceASeatThatCannotRefillHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c, _, keeper := startBesideAFullSeat(t, func(*node) {})
	c.awaitCleared(keeper)
	c.ids["club"] = append(c.ids["club"], c.save("club", "c", nil))
	if c.wantAll(c.survivor, keeper); keeper.hasSpare() {
		t.Error("the spare has outlasted the refill, and no deletion reaches it")
	}
}

// fullBySpare is a disk that a spare fills, so that its seat enters the epoch and cannot refill.
type fullBySpare struct {
	vfs.FS
	emptied atomic.Bool
}

func (f *fullBySpare) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if _, err := f.Stat(dir + "/db/spare-0"); err == nil && !f.emptied.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func TestASeatThatIsRefillingCanStillBeForcedFrom(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"as it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := new(fullBySpare)
			c, full, keeper := startBesideAFullSeat(t, func(n *node) { disk.FS, n.fs = n.fs, disk })
			c.await("the third seat to discard its copy", func() bool { return keeper.host.Load().seat(0).disk.Epoch() == 1 })
			c.stop(c.survivor)
			c.survivor.dir = "/new"
			if restarts {
				c.stop(keeper)
				c.start(keeper)
			}
			if copies, _ := keeper.host.Load().Copies(); copies[0].Epoch != 0 || copies[0].Index == 0 {
				t.Fatalf("the operator is told that the third seat holds %+v", copies[0])
			}
			disk.emptied.Store(true)
			full.setFree(50 << 30)
			c.force(keeper, false)
			c.start(c.survivor)
			if c.wantAll(c.nodes...); keeper.hasSpare() {
				t.Error("the spare is still there")
			}
			if id := c.save("club", "a", nil); id != c.ids["club"][0] {
				t.Errorf("a repeat got seq %d", id.Seq())
			}
		})
	}
}

func TestNoShardBeginsEmptyBesideASpare(t *testing.T) {
	t.Parallel()
	disk := new(fullBySpare)
	c, full, keeper := startBesideAFullSeat(t, func(n *node) { disk.FS, n.fs = n.fs, disk })
	c.await("the third seat to discard its copy", func() bool { return keeper.host.Load().seat(0).disk.Epoch() == 1 })
	c.stop(c.nodes...)
	c.survivor.dir = "/new"
	c.publish(func(m *netmap.Map) { m.Shards[0].Empty = true })
	c.start(c.survivor, full, keeper)
	c.awaitWaiting(c.survivor, "another survivor")
}
