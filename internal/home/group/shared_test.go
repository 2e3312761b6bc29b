package group

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c stalled) sentBytes() (sent float64) {
	for _, n := range c.nodes {
		sent += counted(n.host.Load().metrics.snapshotBytes)
	}
	return sent
}

func TestAForceSendsNoSeatWhatItHas(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]int{"the survivor is behind": 0, "another seat is behind": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStalled(t)
			c.start(c.nodes...)
			c.awaitCleared(c.nodes...)
			c.stop(c.nodes[away])
			if id := c.save("ants", "late", nil); away != 0 {
				c.ids["ants"] = append(c.ids["ants"], id)
				c.wantAll(c.survivor)
			}
			c.stop(c.nodes...)
			c.force(c.survivor, false)
			c.start(c.nodes...)
			c.awaitCleared(c.nodes...)
			c.ids["ants"] = append(c.ids["ants"], c.save("ants", "after", nil))
			if c.wantAll(c.nodes...); c.sentBytes() > 4<<10 {
				t.Errorf("%.0f bytes were sent", c.sentBytes())
			}
			c.stop(c.survivor)
			if id := c.save("bees", "3", textOf("bees", 3)); id != c.ids["bees"][2] {
				t.Errorf("a repeat got seq %d", id.Seq())
			}
		})
	}
}

// startBesideAThinSpare leaves the third seat in mid-refill. It has one more message than the survivor, whose folder /older has one less.
func startBesideAThinSpare(t *testing.T) (c stalled, keeper *node) {
	c = stalled{cluster: startCluster(t, 1), ids: map[string][]chain.ID{}}
	c.survivor, keeper = c.nodes[0], c.nodes[2]
	post := func(key string, at ...*node) {
		c.ids["club"] = append(c.ids["club"], c.save("club", key, nil))
		c.wantAll(at...)
	}
	post("a", c.nodes...)
	must(0, c.survivor.host.Load().Backup(t.Context(), "/older"))
	post("b", c.nodes...)
	c.stop(c.survivor)
	post("c", keeper)
	c.stop(c.nodes...)
	full := c.nodes[1]
	full.dir = "/new"
	full.setFree(1 << 20)
	c.force(c.survivor, true)
	c.start(c.survivor)
	c.startUnfillable(keeper)
	c.start(full)
	if c.awaitDiscard(keeper); !keeper.host.Load().seat(0).disk.Pinned() {
		t.Fatal("the spare is a whole one")
	}
	return c, keeper
}

func TestASeatWithAThinSpareCanStillBeForcedFrom(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"as it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keeper := startBesideAThinSpare(t)
			c.stop(c.survivor)
			if c.survivor.dir = "/new"; restarts {
				c.stop(keeper)
				c.start(keeper)
			}
			c.nodes[1].setFree(50 << 30)
			c.force(keeper, false)
			c.start(c.survivor)
			c.wantAll(c.nodes...)
			for i, key := range []string{"a", "b", "c"} {
				if id := c.save("club", key, nil); id != c.ids["club"][i] {
					t.Errorf("a repeat of %q got seq %d", key, id.Seq())
				}
			}
		})
	}
}

func TestASeatKeepsNothingThatItsLeaderTurnsOutToLack(t *testing.T) {
	t.Parallel()
	for name, spare := range map[string]bool{"beside its spare": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keeper := startBesideAThinSpare(t)
			if c.stop(c.survivor, keeper); !spare {
				must(0, keeper.fs.RemoveAll(keeper.dir+"/db/spare-0"))
			}
			c.survivor.dir = "/older"
			c.nodes[1].setFree(50 << 30)
			c.start(c.survivor, keeper)
			c.awaitCleared(c.nodes...)
			c.ids["club"] = append(c.ids["club"][:1], c.save("club", "b", nil))
			c.wantAll(c.nodes...)
		})
	}
}

// Only a whole spare is purged of deleted text.
func TestAThinSpareGivesWayToAWholeOneIfTheRefillStandsStill(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it waits for half a minute")
	}
	c, keeper := startBesideAThinSpare(t)
	first := keeper.host.Load().seat(0)
	c.await("the seat to start again", func() bool { return first.ctx.Err() != nil })
	c.ids["club"] = c.ids["club"][:2]
	c.wantAll(c.survivor, keeper)
}

func TestASurvivorLeavesUnreadWhatAnotherSeatKeepsAndMendsItLater(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoil(c.ids["cats"][10], true)
	var slow atomic.Bool
	c.survivor.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && slow.Load() {
			time.Sleep(surveyTime / 4)
		}
		return nil
	}))
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	slow.Store(true)
	c.force(c.survivor, false)
	h := c.survivor.host.Load()
	c.await("the epoch to begin", func() bool { return h.seat(0) != nil && h.seat(0).disk.Epoch() == 1 })
	if slow.Store(false); counted(h.metrics.mended) > 0 {
		t.Error("the survivor has read all of its copy")
	}
	c.awaitCleared(c.nodes...)
	c.wantAll(c.nodes...)
}

// A bridge starts its seats again one after another, so with many shards most run on for a while under the new map.
func TestASurvivorKeepsItsThinSpareUntilItHasTakenItBack(t *testing.T) {
	t.Parallel()
	c, keeper := startBesideAThinSpare(t)
	c.stop(c.survivor)
	c.survivor.dir = "/new"
	c.nodes[1].setFree(50 << 30)
	h := keeper.host.Load()
	s := h.seat(0)
	h.seating.Lock()
	c.force(keeper, false)
	m, idle := c.netmap, make(chan struct{})
	s.do(func() {
		s.setMap(m)
		s.do(func() { s.jobs.put(stateJob{spare: func() { close(idle) }}) })
	})
	<-idle
	kept := keeper.hasSpare()
	if h.seating.Unlock(); !kept {
		t.Fatal("the survivor has deleted the shard's only copy")
	}
	c.start(c.survivor)
	c.wantAll(c.nodes...)
}

// startWithDamageToKeep stops a shard whose third seat lacks the deletion of a message, and has a bad block there that it has not noticed.
func startWithDamageToKeep(t *testing.T) (c stalled, keeper *node) {
	c = startStalled(t)
	keeper = c.nodes[2]
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.stop(keeper)
	deletion := newSend("bees", "deletion", c.ids["bees"][4][:])
	deletion.Content.Kind = wire.Kind_KIND_DELETION
	c.ids["bees"] = append(c.ids["bees"], chain.IDFromBytes(c.send(deletion).Id))
	c.wantAll(c.survivor)
	c.stop(c.nodes...)
	stalled{c.cluster, keeper, c.ids}.spoil(c.ids["bees"][4], true)
	full := c.nodes[1]
	full.fs, full.dir = vfs.NewMem(), "/new"
	full.setFree(1 << 20)
	c.force(c.survivor, false)
	return c, keeper
}

func TestARefillGetsPastDamageInWhatASeatHasKept(t *testing.T) {
	t.Parallel()
	c, keeper := startWithDamageToKeep(t)
	c.start(c.nodes...)
	c.await("the refill to meet the damage", func() bool { return keeper.host.Load().seat(0).stuck.Load() > 0 })
	c.nodes[1].setFree(50 << 30)
	c.wantAll(c.nodes...)
	if !c.history(keeper, "bees")[4].Erased() {
		t.Error("the deleted message has its text")
	}
}

func TestAThinSpareComesBackBesideDamageInWhatItPins(t *testing.T) {
	t.Parallel()
	c, keeper := startWithDamageToKeep(t)
	c.start(c.survivor)
	c.startUnfillable(keeper)
	c.start(c.nodes[1])
	c.awaitDiscard(keeper)
	c.nodes[1].setFree(50 << 30)
	c.force(c.survivor, false)
	c.wantAll(c.nodes...)
	if counted(keeper.host.Load().metrics.damage) > 0 {
		t.Error("one bad block has cost the bridge all its data")
	}
}
