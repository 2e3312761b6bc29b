package group

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func (n *node) hasSpare() bool {
	_, err := n.fs.Stat(n.dir + "/db/spare-0")
	return err == nil
}

// startBesideAFullSeat forces a shard whose second seat is empty, and too full ever to refill.
func startBesideAFullSeat(t *testing.T, startKeeper func(stalled, *node)) (c stalled, full, keeper *node) {
	c = stalled{cluster: startCluster(t, 1)}
	c.ids = map[string][]chain.ID{"club": {c.save("club", "a", nil), c.save("club", "b", nil)}}
	c.wantAll(c.nodes...)
	c.survivor, full, keeper = c.nodes[0], c.nodes[1], c.nodes[2]
	c.stop(c.nodes...)
	full.dir = "/new"
	full.setFree(1 << 20)
	c.force(c.survivor, false)
	startKeeper(c, keeper)
	c.start(c.survivor, full)
	c.awaitWaiting(full, replica.WaitingForLog)
	return c, full, keeper
}

func TestAfterAForceASeatThatCannotRefillHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c, _, keeper := startBesideAFullSeat(t, func(c stalled, n *node) { c.start(n) })
	c.awaitCleared(keeper)
	c.ids["club"] = append(c.ids["club"], c.save("club", "c", nil))
	if c.wantAll(c.survivor, keeper); keeper.hasSpare() {
		t.Error("the spare has outlasted the refill, and no deletion reaches it")
	}
}

// startUnfillable comes before the survivor's start. The seat writes its spare, and takes no snapshot until it starts again.
func (c stalled) startUnfillable(n *node) {
	c.start(n)
	s := n.host.Load().seat(0)
	s.receiving.Lock()
	context.AfterFunc(s.ctx, s.receiving.Unlock)
	c.await(n.name+" to have a spare", func() bool {
		due := make(chan bool, 1)
		return s.do(func() { due <- s.core.SpareIsDue() }) && !<-due
	})
}

func (c stalled) awaitDiscard(n *node) {
	c.await(n.name+" to discard its copy", func() bool { return n.host.Load().seat(0).disk.Epoch() == 1 })
}

// fullBySpare is a disk that is full while it has a spare, once its refill has grown.
type fullBySpare struct {
	vfs.FS
	grown atomic.Bool
}

func (f *fullBySpare) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if _, err := f.Stat(dir + "/db/spare-0"); err == nil && f.grown.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func TestASeatThatIsRefillingCanStillBeForcedFrom(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"as it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, full, keeper := startBesideAFullSeat(t, stalled.startUnfillable)
			c.awaitDiscard(keeper)
			c.stop(c.survivor)
			c.survivor.dir = "/new"
			if restarts {
				c.stop(keeper)
				c.start(keeper)
			}
			if copies, _ := keeper.host.Load().Copies(); copies[0].Epoch != 0 || copies[0].Index == 0 {
				t.Fatalf("the operator is told that the third seat holds %+v", copies[0])
			}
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
	c, full, keeper := startBesideAFullSeat(t, stalled.startUnfillable)
	c.awaitDiscard(keeper)
	c.stop(c.nodes...)
	c.survivor.dir = "/new"
	c.publish(func(m *netmap.Map) { m.Shards[0].Empty = true })
	c.start(c.survivor, full, keeper)
	c.awaitWaiting(c.survivor, "another survivor")
}

func TestAnEpochThatIsBegunAgainGetsTheDeletionsOfASpare(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startCluster(t, 1)}
	survivor, full, keeper := c.nodes[0], c.nodes[1], c.nodes[2]
	secret := c.save("club", "secret", []byte("secret"))
	c.wantHistory("club", []chain.ID{secret}, c.nodes...)
	for _, dir := range []string{"/backup", "/same-backup"} {
		must(0, survivor.host.Load().Backup(t.Context(), dir))
	}
	c.wantHistory("club", []chain.ID{secret, chain.IDFromBytes(c.send(deletionOf(secret)).Id)}, c.nodes...)
	c.stop(c.nodes...)
	survivor.dir, full.dir = "/backup", "/new"
	full.setFree(1 << 20)
	c.force(survivor, true)
	c.startUnfillable(keeper)
	c.start(survivor, full)
	c.awaitDiscard(keeper)

	c.stop(survivor)
	survivor.dir = "/same-backup"
	full.setFree(50 << 30)
	c.start(survivor)
	c.await("the epoch to begin again", func() bool { return survivor.host.Load().Status()[0].Cleared })
	if got := c.history(survivor, "club"); !got[0].Erased() {
		t.Errorf("the survivor has %q", got)
	}
}

func TestASurvivorGivesUpNothingThatASpareHas(t *testing.T) {
	t.Parallel()
	for name, epochs := range map[string]uint32{"in the same epoch": 0, "before the seat has the next map": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStalled(t)
			empty, keeper, copied := c.nodes[1], c.nodes[2], t.TempDir()+"/data"
			must(0, os.CopyFS(copied, os.DirFS(c.survivor.dir)))
			empty.fs, empty.dir = vfs.NewMem(), "/new"
			empty.setFree(1 << 20)
			c.force(c.survivor, true)
			c.startUnfillable(keeper)
			c.start(c.survivor, empty)
			c.awaitDiscard(keeper)

			c.stop(c.survivor)
			c.survivor.dir = copied
			c.spoilBees(5)
			empty.setFree(50 << 30)
			late := keeper.host.Swap(nil)
			c.publish(func(m *netmap.Map) { m.Shards[0].Epoch += epochs })
			keeper.host.Store(late)
			if c.start(c.survivor); epochs > 0 {
				s := c.survivor.host.Load().seat(0)
				c.await("the damage to be found", func() bool { return len(must(s.disk.Rots())) > 0 })
				fetch := s.check.Load().fetchFrom(c.netmap.Named(keeper.name))
				if _, err := fetch(0, must(s.disk.Rots())[0], func(*savepb.Pairs) error { return nil }); err == nil {
					t.Error("the seat has lent its empty database as all that it has")
				}
			}
			late.SetMap(c.netmap)
			c.wantAll(c.nodes...)
			c.wantNothingSetAside(c.survivor)
		})
	}
}

func TestTheBestOldCopyWaitsInPlaceOnceItsSpareFillsTheDisk(t *testing.T) {
	t.Parallel()
	disk := new(fullBySpare)
	c, full, keeper := startBesideAFullSeat(t, func(c stalled, n *node) {
		disk.FS, n.fs = n.fs, disk
		c.startUnfillable(n)
	})
	c.awaitDiscard(keeper)
	disk.grown.Store(true)
	c.awaitWaiting(keeper, full.name+" to refill")
	if copies, _ := keeper.host.Load().Copies(); copies[0].Epoch != 0 || copies[0].Index == 0 || keeper.hasSpare() {
		t.Fatalf("the third seat holds %+v, and a spare: %v", copies[0], keeper.hasSpare())
	}
	full.setFree(50 << 30)
	c.wantAll(c.nodes...)
}

func TestASpareThatFillsTheDiskGoesIfAnotherSeatHasMore(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startCluster(t, 1)}
	survivor, lesser, keeper := c.nodes[0], c.nodes[1], c.nodes[2]
	c.ids = map[string][]chain.ID{"club": {c.save("club", "a", nil)}}
	c.wantAll(c.nodes...)
	c.stop(lesser)
	c.ids["club"] = append(c.ids["club"], c.save("club", "b", nil))
	c.stop(survivor, keeper)
	disk := &fullBySpare{FS: lesser.fs}
	lesser.fs = disk
	c.force(survivor, false)
	c.startUnfillable(lesser)
	c.start(survivor, keeper)
	c.awaitDiscard(lesser)
	refilling := lesser.host.Load().seat(0)
	disk.grown.Store(true)
	c.await("the spare to go", func() bool { return !lesser.hasSpare() })
	if refilling.ctx.Err() != nil {
		t.Error("the refill has to begin again")
	}
}
