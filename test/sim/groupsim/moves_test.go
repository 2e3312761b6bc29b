package groupsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/test/rig/slow"
)

// move publishes a map that asks for a seat to move. Bridges that are down stay so.
func (w *world) move(from, to *bridge) {
	w.publish(func(l *replica.Layout) { l.Keys[slices.Index(l.Keys[:], from.key)] = to.key })
	for _, b := range w.bridges {
		if b.down {
			b.layout = w.layout
		}
		b.learn(w.layout)
	}
}

// keepPosting sends to the leader every few milliseconds. That must stop before a history is checked.
func (w *world) keepPosting() (stop func()) {
	posting := &storm{world: w}
	posting.every(7*ms, func() {
		if leader := w.leader(); leader != nil {
			w.attempt(leader, w.newSend(0, nil))
		}
	})
	return func() { posting.over = true }
}

// The command finds all three seats sound. Before its map reaches them, a and b save a message without c.
// Then b's host goes back. Were a's seat given away by the map, the newcomer would answer b's roll call in a's place.
func TestAMoveAndOneHostThatGoesBackLoseNothing(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		putBack := b.keepMachine()
		w.must(time.Second, "three sound seats", w.sound)
		w.isolate(c)
		w.save()
		w.publish(func(l *replica.Layout) { l.Keys[0] = w.bridges[3].key })
		putBack()
		w.spreadMap()
	})
}

func TestANewcomerThatFallsFurtherBehindReplacesNoHolder(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		posting := &storm{world: w}
		posting.every(200*ms, func() { w.attempt(w.leader(), w.newSend(0, nil)) })
		w.lastLegTime = 4 * time.Second
		w.move(c, w.bridges[3])
		for range 30 {
			w.never(time.Second, "the holder has lost its seat", func() bool { return !w.holds(c) })
			w.lastLegTime += 300 * ms
		}
		// A copy that always takes long is no reason to wait.
		w.lastLegTime = 5 * time.Second
		w.must(time.Minute, "the move", func() bool { return !w.holds(c) })
		posting.over = true
	})
}

func TestAMoveUnderLoadLeavesASeatVacantOnlyForAMoment(t *testing.T) {
	for leaving := range 3 {
		script(t, fair, func(w *world, _, _, _ *bridge) {
			d := w.bridges[3]
			w.transferTime = 2 * time.Second
			defer w.keepPosting()()
			w.move(w.bridges[leaving], d)
			w.never(w.transferTime, "the seat was vacated before the copy was made", func() bool { return !w.holds(w.bridges[leaving]) })
			w.must(2*time.Second, "the Vacate", func() bool { return !w.holds(w.bridges[leaving]) })
			term := w.leader().status().Term
			w.must(500*ms, "d to be cleared", func() bool { return d.status().Cleared })
			if w.snapshots != 1 || d.status().Term != term {
				broken("the move took %d snapshots and %d elections", w.snapshots, d.status().Term-term)
			}
		})
	}
}

func TestAPlannedMoveSurvivesOneFault(t *testing.T) {
	for victim := range 4 {
		for _, leaving := range []int{0, 2} {
			script(t, fair, func(w *world, _, _, _ *bridge) {
				w.transferTime = 20 * time.Second
				w.move(w.bridges[leaving], w.bridges[3])
				w.must(5*time.Second, "the copy to begin", func() bool { return w.snapshots > 0 })
				w.bridges[victim].kill()
				for range 20 {
					began := w.now
					w.save()
					if took := w.now - began; took > 500*ms {
						broken("with b%d killed while b%d's seat moves, a send took %v", victim, leaving, took)
					}
					w.run(300 * ms)
				}
			})
		}
	}
}

func TestAHolderThatRestartsWhileItsSuccessorCopiesIsFilledBack(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		w.transferTime = 20 * time.Second
		w.move(c, w.bridges[3])
		w.vacate(c)
		c.start()
		w.must(time.Second, "c to be cleared", func() bool { return c.status().Cleared })
		b.kill()
		s := w.newSend(0, nil)
		w.attempt(w.leader(), s)
		w.must(time.Second, "a send to be saved", func() bool { return s.acked })
	})
}

func TestAHostThatGoesBackAtAnyMomentOfAHandoverLosesNothing(t *testing.T) {
	slow.Test(t)
	for victim := range 4 {
		for _, delay := range []time.Duration{0, 2 * ms, 4 * ms} {
			for _, change := range []string{"Vacate", "Fill"} {
				t.Run(fmt.Sprintf("b%d %v after the %s", victim, delay, change), func(t *testing.T) {
					script(t, fair, func(w *world, a, _, c *bridge) {
						d, putBack := w.bridges[3], w.bridges[victim].keepMachine()
						defer w.keepPosting()()
						w.move(c, d)
						w.must(5*time.Second, "the "+change, func() bool {
							return w.holds(d) || change == "Vacate" && a.process.Core.Seating().Vacating != replica.Nobody
						})
						w.run(delay)
						putBack()
						w.run(w.upTo(2 * time.Second))
					})
				})
			}
		}
	}
}

func TestALearnersCopyDoesNotCountTowardAnAck(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d := w.bridges[3]
		w.vacate(c)
		w.move(c, d)
		w.must(5*time.Second, "the copy to begin", func() bool { return w.snapshots > 0 })
		w.isolate(b)
		s := w.newSend(0, nil)
		w.attempt(a, s)
		w.never(10*time.Second, "a and the learner went on", func() bool { return s.acked || w.holds(d) })
		if d.disk.Now().Progress.Index == 0 {
			broken("d has no copy")
		}
	})
}

func TestNoCopyForALearnerIsInstalledOnceItHasItsSeat(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		d := w.bridges[3]
		w.intercept = func(_, to *bridge, e *savepb.Envelope) bool { return to == d && e.GetAnswer() != nil }
		w.move(c, d)
		w.must(5*time.Second, "the Fill", func() bool { return w.holds(d) })
		w.save()
		before := d.disk.Now().Progress.Index
		d.do(d.process, func() { d.process.Install(a.key, w.lastOffer, a.disk.Now()) })
		w.never(time.Second, "d took the copy in its roll call", func() bool { return d.disk.Now().Progress.Index != before })
	})
}

func TestASeatMovesOnlyToABridgeThatReachesBothWhichStay(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		w.block(b, w.bridges[3], true)
		w.move(c, w.bridges[3])
		w.never(20*time.Second, "c gave its seat up", func() bool { return !w.holds(c) })
	})
}

func TestAHolderThatIsLeavingAndHasLostItsDiskStillAnswers(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.bridges[3].kill()
		w.move(c, w.bridges[3])
		w.run(time.Second)
		a.crash()
		b.crash()
		c.rollBack(0)
		for _, each := range []*bridge{a, b, c} {
			each.start()
		}
		w.save()
	})
}

// a has no reason to call the roll, and only asks c for its vote.
func TestAHolderThatIsLeavingAPairAndHasLostItsDiskStillVotes(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		w.bridges[3].kill()
		w.move(c, w.bridges[3])
		w.vacate(b)
		c.rollBack(0)
		w.run(3 * time.Second)
		c.start()
		w.save()
	})
}

func TestAHolderThatWasAwayWhileEverySeatMovedLearnsThat(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		c.kill()
		for i, from := range []*bridge{c, a, b} {
			w.move(from, w.bridges[3+i])
			w.confirm(w.bridges[3+i])
		}
		a.kill()
		b.kill()
		c.start()
		w.must(5*time.Second, "c to stop its seat", func() bool { return c.process == nil })
	})
}

func TestAMapThatHasGoneBackMovesNoSeat(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		d, first := w.bridges[3], w.layout
		w.move(c, d)
		w.confirm(d)
		for _, b := range w.bridges {
			b.crash()
			b.layout = first
			b.start()
		}
		w.never(20*time.Second, "d lost its seat", func() bool { return !w.holds(d) })
	})
}

// asInFormat5 stops a bridge, and leaves it a disk on which a map, not a record, says who holds the seats.
func (b *bridge) asInFormat5(seen replica.Layout) {
	b.crash()
	im := b.disk.Now()
	im.Hard = proto.CloneOf(im.Hard)
	im.Hard.SeatRecord, im.Hard.Owner, im.Hard.Version = nil, nil, seen.Version
	for _, key := range seen.Keys {
		im.Hard.Seats = append(im.Hard.Seats, &savepb.Tenure{Holder: key[:]})
	}
	b.disk.Images, b.disk.Synced = append(b.disk.Images, im), len(b.disk.Images)
}

func TestDisksOfFormat5OpenInTheMiddleOfAMove(t *testing.T) {
	for name, sawTheMove := range map[string][]int{"nobody": {}, "the newcomer": {3}, "one that stays": {1, 3}, "all": {1, 2, 3}} {
		t.Run(name+" saw the map", func(t *testing.T) {
			script(t, fair, func(w *world, a, _, c *bridge) {
				first := w.layout
				w.isolate(c)
				w.save()
				w.publish(func(l *replica.Layout) { l.Keys[0] = w.bridges[3].key })
				for i, b := range w.bridges[:4] {
					if slices.Contains(sawTheMove, i) {
						b.asInFormat5(w.layout)
					} else if i < 3 {
						b.asInFormat5(first)
					}
				}
				w.calm()
				if len(sawTheMove) > 1 {
					// That map has unseated a, which may be dead.
					a.crash()
				}
				w.confirm(w.bridges[3])
			})
		})
	}
}
