package group

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func (c *cluster) backUp() string {
	backup := filepath.Join(c.t.TempDir(), "backup")
	must(0, c.nodes[0].host.Load().Backup(c.t.Context(), backup))
	return backup
}

// restoreAlone loses the shard's set with its disks, and returns it, as a bridge that was away would have it.
func (c *cluster) restoreAlone(backup string) []apply.Tombstone {
	var set []apply.Tombstone
	for _, n := range c.nodes {
		set = append(set, n.tombstones()...)
	}
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		n.dir = filepath.Join(filepath.Dir(backup), n.name)
	}
	c.restoreFrom(c.nodes[0], backup, time.Now())
	return set
}

func (c *cluster) tellLate(set []apply.Tombstone) {
	c.t.Helper()
	s := c.nodes[0].host.Load().store
	must(0, s.Deletions(0).Add(set...))
	c.await("the late tombstones to be honoured", func() bool {
		return must(s.Deletions(0).Honoured()) == must(s.DeletionEnds())[0]
	})
}

func TestARestoreBringsNoValueBackThatWasReplacedAndThenCleared(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			defer c.stop(c.nodes...)
			c.write("ada", keyed.Write{Name: "topic", Shared: true, Value: []byte("first")})
			for _, user := range []string{"ada", "bob", "cy"} {
				c.set(user, "mood", "first")
			}
			c.wantState("mood/ada=first mood/bob=first mood/cy=first topic/=first", c.nodes...)
			backup := c.backUp()
			c.write("bob", keyed.Write{Name: "topic", Shared: true, Value: []byte("second")})
			c.write("cy", keyed.Write{Name: "topic", Shared: true, Clears: true})
			for _, user := range []string{"ada", "bob"} {
				c.set(user, "mood", "second")
				c.write(user, keyed.Write{Name: "mood", Clears: true})
			}
			c.wantState("mood/cy=first", c.nodes...)
			var set []apply.Tombstone
			if late {
				set = c.restoreAlone(backup)
			} else {
				c.restoreFrom(c.nodes[0], backup, time.Now())
				c.wantState("mood/cy=first", c.nodes...)
			}
			c.set("bob", "mood", "since")
			c.tellLate(set)
			c.wantState("mood/bob=since mood/cy=first", c.nodes...)
		})
	}
}

func TestALateClearingOrErasureReachesAValueThatHasBeenCopiedForward(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 3)
	defer c.stop(c.nodes...)
	for _, value := range []string{"first", "old"} {
		for _, user := range []string{"ada", "bob", "eve"} {
			c.setMood(user, value)
		}
	}
	c.setMood("cy", "first")
	last := c.setMood("cy", "old")
	c.passWeeks(0)
	const all = "mood/ada=old mood/bob=old mood/cy=old mood/eve=old"
	c.wantState(all, c.nodes...)
	backup := c.backUp()
	c.write("ada", keyed.Write{Name: "mood", Clears: true})
	c.set("bob", "mood", "new")
	c.write("bob", keyed.Write{Name: "mood", Clears: true})
	c.set("eve", "mood", "new")
	c.wantState("mood/cy=old mood/eve=new", c.nodes...)
	c.erase("eve")
	set := c.restoreAlone(backup)
	c.trimThrough(last, c.nodes...)
	c.wantState(all, c.nodes...)
	c.tellLate(set)
	c.wantState("mood/cy=old", c.nodes...)
}

func TestAFormerSeatKeepsAValueUntilItsCopyEnds(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 4)
	defer c.stop(c.nodes...)
	c.setMood("ada", "first")
	c.setMood("bob", "first")
	c.setMood("ada", "lasting")
	last := c.setMood("bob", "ended later")
	c.passWeeks(0)
	c.wantState("mood/ada=lasting mood/bob=ended later", c.nodes[:3]...)
	c.stop(c.nodes...)
	seats, former := []*node{c.nodes[0], c.nodes[1], c.nodes[3]}, c.nodes[2]
	c.forceOnto(seats...)
	c.trimThrough(last, seats...)
	c.set("bob", "mood", "new")
	c.write("bob", keyed.Write{Name: "mood", Clears: true})
	c.start(former)
	c.awaitGone("ended later", former)
	c.stop(c.nodes...)
	c.forceOnto(former, seats[0], seats[1])
	c.wantState("mood/ada=lasting", former)
}

func TestABackupFromBeforeTheHorizonRevivesNoClearedValue(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 3)
	defer c.stop(c.nodes...)
	c.setMood("ada", "cleared")
	c.setMood("bob", "lasting")
	backup := c.backUp()
	cleared := c.saveAs("ada", keyed.Write{Name: "mood", Clears: true}.Content("club", "clearing"))
	c.passWeeks(0)
	c.wantState("mood/bob=lasting", c.nodes...)
	c.trimThrough(cleared, c.nodes...)
	c.restoreFrom(c.nodes[0], backup, time.Now())
	c.wantState("mood/bob=lasting", c.nodes...)
}

func TestALateErasureReachesAValueThatWasCopiedForwardLongAgo(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 3)
	defer c.stop(c.nodes...)
	c.setMood("eve", "first")
	value := c.setMood("eve", "erased")
	erasure := apply.NewErasure("eve", chain.NewID(value.Stamp()+1, 0, 0, 0))
	c.passWeeks(0)
	c.wantState("mood/eve=erased", c.nodes...)
	c.trimThrough(value, c.nodes...)
	c.stop(c.nodes...)
	c.forceOnto(c.nodes...)
	c.wantState("mood/eve=erased", c.nodes...)
	c.tellLate([]apply.Tombstone{erasure})
	c.wantState("", c.nodes...)
}

func TestAForceFromAFormerSeatLeavesNoEntryEmpty(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	defer c.stop(c.nodes...)
	c.set("ada", "mood", "earlier")
	c.set("ada", "away", "ended: cleared")
	c.wantState("away/ada=ended: cleared mood/ada=earlier", c.nodes[:3]...)
	c.stop(c.nodes...)
	seats, former := []*node{c.nodes[0], c.nodes[1], c.nodes[3]}, c.nodes[2]
	c.forceOnto(seats...)
	c.set("ada", "mood", "later")
	c.write("ada", keyed.Write{Name: "away", Clears: true})
	c.wantState("mood/ada=later", seats...)
	c.start(former)
	c.awaitGone("ended: ", former)
	c.stop(c.nodes...)
	c.forceOnto(former, seats[0], seats[1])
	c.wantState("mood/ada=earlier", former)
}
