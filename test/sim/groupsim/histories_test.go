package groupsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim/seat"
)

// forked is a shard on three bridges whose hosts have just gone back unseen.
type forked struct {
	*world
	a, b, c, d *bridge
	// lost is a disk of the history that they left.
	lost seat.Image
	// addFourth gives some bridges a map that has d, whose mark is of that history.
	addFourth func(to ...*bridge)
}

// afterRollback does not heal the world, since only an operator can.
func afterRollback(t *testing.T, scene func(forked)) {
	t.Helper()
	for seed := range uint64(5) {
		w := newWorld(seed, fair)
		f, four := forked{world: w, a: w.bridges[0], b: w.bridges[1], c: w.bridges[2], d: w.bridges[3]}, w.layout.Bridges[:4]
		f.addFourth = func(to ...*bridge) {
			w.publish(func(l *replica.Layout) { l.Bridges = four })
			for _, b := range to {
				b.learn(w.layout)
			}
		}
		failure := w.play(func() {
			w.remove(w.outsiders()...)
			f.saveEverywhere(1)
			putBack := keepMachines(f.a, f.b, f.c)
			// Both histories then go on in the same term.
			w.cutPower(f.a, f.b, f.c)
			f.saveEverywhere(20)
			f.c.feed(f.d)
			f.lost = f.c.disk.Now()
			putBack()
			record := w.record
			w.checker = newChecker()
			w.record = record
			scene(f)
		})
		if failure != "" {
			t.Fatalf("seed %d: %s\n%s", seed, failure, strings.Join(w.story, "\n"))
		}
	}
}

func (w *world) saveEverywhere(messages int) {
	for range messages {
		w.save()
	}
	for _, b := range w.seated() {
		w.confirm(b)
	}
	w.run(time.Second)
}

func (b *bridge) startFrom(image seat.Image) {
	b.crash()
	b.disk.Images, b.disk.Synced = []seat.Image{image}, 0
	b.start()
}

func (b *bridge) waitsForOperator() bool {
	return strings.HasPrefix(b.status().Waiting, replica.WaitingForOperator)
}

func TestACopyOfALostHistoryTakesNoPartHoweverFarTheShardHasCome(t *testing.T) {
	for _, since := range []int{3, 20, 60} {
		for _, restarts := range []int{0, 2} {
			t.Run(fmt.Sprintf("%d messages and %d restarts", since, restarts), func(t *testing.T) {
				afterRollback(t, func(f forked) {
					f.saveEverywhere(since)
					for range restarts {
						f.cutPower(f.a, f.b, f.c)
						f.saveEverywhere(1)
					}
					f.c.startFrom(f.lost)
					f.never(5*time.Second, "the copy is cleared", func() bool { return f.c.status().Cleared })
					f.must(0, "the copy to ask for an operator", f.c.waitsForOperator)
					f.save()
					f.must(0, "the copy to stay as it was", func() bool { return f.c.disk.Now().Progress == f.lost.Progress })
				})
			})
		}
	}
}

func TestNoHolderGivesWayToACopyOfALostHistory(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.saveEverywhere(3)
		f.d.mark = f.a.mark
		f.d.startFrom(f.lost)
		f.addFourth()
		f.move(f.c, f.d)
		f.never(5*time.Second, "the holder has lost its seat", func() bool { return !f.holds(f.c) })
	})
}

func TestAColdStartWaitsToHearOfABridgeThatWasAddedSince(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.never(1800*ms, "a seat is cleared before the fourth bridge can have dialled", f.anyCleared)
		f.addFourth(f.a, f.b, f.c)
		f.never(5*time.Second, "a seat is cleared", f.anyCleared)
		f.must(0, "a call for an operator", f.a.waitsForOperator)
	})
}

func TestABridgeThatIsHeardOfAfterTheColdStartStillStopsTheShard(t *testing.T) {
	for _, since := range []int{1, 60} {
		afterRollback(t, func(f forked) {
			f.saveEverywhere(since)
			// A longer log of the same term reaches the mark, so only the bridge's feed can show the rollback.
			f.d.sawRollback = since > 20
			f.addFourth(f.a, f.b, f.c)
			f.run(5 * time.Second)
			f.never(time.Minute, "the shard goes on", f.hasLeader)
			f.must(0, "a call for an operator", func() bool { return slices.ContainsFunc(f.seated(), (*bridge).waitsForOperator) })
		})
	}
}

func TestAnAddedBridgeThatFindsItsProofAfterItsAnswerStillStopsTheShard(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.saveEverywhere(60)
		f.addFourth(f.a, f.b, f.c)
		f.run(2 * time.Second)
		f.d.sawRollback = true
		f.run(5 * time.Second)
		f.never(time.Minute, "the shard goes on", f.hasLeader)
	})
}

func TestAnAddedBridgeStopsTheShardHoweverLongAfterItsMapItAnswers(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.saveEverywhere(60)
		f.d.crash()
		f.addFourth(f.a, f.b, f.c)
		f.run(time.Minute)
		f.d.start()
		f.run(5 * time.Second)
		f.d.sawRollback = true
		f.run(10 * time.Second)
		f.never(time.Minute, "the shard goes on", f.hasLeader)
	})
}

// Until then the seats have all that three bridges have after a power cut, and so go on.
func TestAnAddedBridgeThatWasOutOfReachStopsTheShardOnceItIsHeardOf(t *testing.T) {
	slow.Test(t)
	afterRollback(t, func(f forked) {
		f.saveEverywhere(1)
		f.run(10 * time.Minute)
		f.addFourth(f.a, f.b, f.c)
		f.run(5 * time.Second)
		f.never(time.Minute, "the shard goes on", f.hasLeader)
	})
}

func TestASeatThatAnAddedBridgeStopsGivesItsOwnBridgeTheProof(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.saveEverywhere(1)
		f.cutPower(f.a, f.b, f.c)
		f.saveEverywhere(60)
		lost := f.d.mark
		f.addFourth(f.a, f.b, f.c)
		f.run(5 * time.Second)
		f.must(0, "one proof", func() bool { return len(f.a.process.Undone) == 1 && f.a.process.Undone[0] == lost })
	})
}

func TestAShardThatAnAddedBridgeHasStoppedStaysSoThroughARestart(t *testing.T) {
	for name, end := range map[string]func(forked){
		"a force": func(f forked) {
			f.publish(func(l *replica.Layout) { l.Epoch, l.Survivor, l.Begun = l.Epoch+1, 0, false })
			for _, b := range f.seated() {
				b.learn(f.layout)
			}
		},
		"the bridge's removal": func(f forked) { f.remove(f.d) },
	} {
		afterRollback(t, func(f forked) {
			f.saveEverywhere(1)
			f.cutPower(f.a, f.b, f.c)
			f.saveEverywhere(60)
			f.addFourth(f.a, f.b, f.c)
			f.run(5 * time.Second)
			f.never(5*time.Second, "the shard goes on", f.hasLeader)
			f.cutPower(f.a, f.b, f.c)
			f.never(time.Minute, "the shard goes on after the restart", f.hasLeader)
			f.must(0, "a call for an operator", f.a.waitsForOperator)
			end(f)
			f.must(time.Minute, "a leader after "+name, f.hasLeader)
		})
	}
}

func TestAddingABridgeAfterAColdStartCostsNoElection(t *testing.T) {
	afterRollback(t, func(f forked) {
		f.saveEverywhere(1)
		f.run(10 * time.Second)
		defer f.keepPosting()()
		f.d.mark = f.a.mark
		leader, term := f.leader(), f.leader().status().Term
		leader.feed(f.d)
		f.addFourth(f.a, f.b, f.c)
		f.never(5*time.Second, "the shard is disturbed", func() bool { return f.leader() != leader || leader.status().Term != term })
	})
}

func TestAColdStartWaitsForAddedBridgesAlthoughAllThatItKnowsHaveAnswered(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.saveEverywhere(1)
		w.cutPower(a, b, c)
		w.never(1800*ms, "a seat is cleared before an added bridge can have dialled", w.anyCleared)
	})
}
