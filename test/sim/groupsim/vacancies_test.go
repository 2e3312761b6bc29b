package groupsim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// vacate kills a bridge, and returns once the other two have stored a record without it.
func (w *world) vacate(dead *bridge) {
	dead.kill()
	w.must(3*time.Second, dead.String()+"'s seat to be vacated", func() bool { return !w.holds(dead) })
	w.run(100 * ms)
}

// logVacateAlone has a leader take a live bridge for dead, and leaves it cut off with the Vacate in its own log only.
func (w *world) logVacateAlone(leader, victim *bridge) {
	vacating := func() bool { return leader.process.Core.Seating().Vacating != replica.Nobody }
	w.separate(leader, victim)
	w.intercept = func(from, _ *bridge, _ *savepb.Envelope) bool { return from == leader && vacating() }
	w.must(time.Minute, "a Vacate to be logged", vacating)
	w.isolate(leader)
	w.intercept = nil
	w.run(10 * ms)
}

func TestBesideAVacantSeatASecondCanRestart(t *testing.T) {
	for name, strike := range map[string]func(b *bridge, putBack func()){
		"with its disk":      func(b *bridge, _ func()) { b.kill() },
		"with an old disk":   func(_ *bridge, putBack func()) { putBack() },
		"with an empty disk": func(b *bridge, _ func()) { b.rollBack(0) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, order := range [][2]int{{0, 1}, {2, 0}, {2, 1}} {
				script(t, fair, func(w *world, _, _, _ *bridge) {
					dead, second := w.bridges[order[0]], w.bridges[order[1]]
					putBack := second.keepMachine()
					w.vacate(dead)
					w.save()
					strike(second, putBack)
					w.run(3 * time.Second)
					second.start()
					w.must(3*time.Second, "the pair to go on", func() bool { return w.leader() != nil && second.status().Cleared })
					w.save()
				})
			}
		})
	}
}

func TestTwoHoldersThatRestartKeepTimeThoughOneClockIsWrong(t *testing.T) {
	for _, skew := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			w.vacate(c)
			a.crash()
			b.crash()
			w.skipped, a.skew = time.Hour, skew
			a.start()
			b.start()
			if off := w.save().id.Time().Sub(w.trueTime()).Abs(); off > time.Second {
				broken("with a clock off by %v, a message is stamped %v from true time", skew, off)
			}
		})
	}
}

func TestABridgeThatReturnsIsFilledBackAtOnceWithItsData(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		term := a.status().Term
		w.vacate(c)
		w.save()
		c.start()
		w.must(500*ms, "c to be cleared", func() bool { return c.status().Cleared })
		if w.snapshots > 0 || a.status().Term != term {
			broken("that took %d snapshots and %d elections", w.snapshots, a.status().Term-term)
		}
	})
}

func TestASilentSeatIsVacatedAfterThirtySeconds(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		w.isolate(c)
		w.never(29*time.Second, "c's seat was vacated early", func() bool { return !w.holds(c) })
		w.must(2*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
		w.save()
		c.read(func() {})
		w.reconnect()
		w.must(time.Second, "c to be filled back", func() bool { return w.holds(c) })
	})
}

func TestADeadSeatIsVacatedBeforeTheNextMessageIsSaved(t *testing.T) {
	for dead := range 3 {
		script(t, fair, func(w *world, _, _, _ *bridge) {
			w.bridges[dead].kill()
			w.run(w.delay + w.jitter)
			w.save()
			if w.holds(w.bridges[dead]) {
				broken("b%d still has its seat", dead)
			}
		})
	}
}

func TestAShardKeepsTwoHolders(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		b.kill()
		s := w.newSend(0, nil)
		w.attempt(a, s)
		w.never(time.Minute, "a went on alone", func() bool { return s.acked || a.process.Core.Seating().Vacating != replica.Nobody })
	})
}

// The shard waits for b, since c cannot know what a and b have saved without it.
func TestAVacatedBridgeCannotStandInForADeadHolder(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		aBack := a.keepMachine()
		w.save()
		b.kill()
		aBack()
		a.start()
		c.start()
		w.never(20*time.Second, "a and c went on", func() bool { return w.leader() != nil })
		if a.status().Waiting != replica.WaitingForPartner || c.status().Waiting != replica.WaitingForSeat {
			w.must(0, "each to say what it waits for", func() bool { return false })
		}
	})
}

// The others may have told readers that the time of those sends is over.
func TestAForceFromAVacatedLeaderSavesItsLastSendsAtThePresentTime(t *testing.T) {
	for survivorSeat := range 3 {
		script(t, fair, func(w *world, a, _, _ *bridge) {
			w.isolate(a)
			first, last := w.newSend(0, nil), w.newSend(0, nil)
			w.attempt(a, first)
			w.run(800 * ms)
			w.attempt(a, last)
			w.run(10 * ms)
			a.crash()
			w.must(time.Minute, "a's seat to be vacated", func() bool { return !w.holds(a) })
			w.carryOver(a)
			for _, b := range w.bridges {
				b.crash()
			}
			w.publish(func(l *replica.Layout) {
				l.Epoch, l.Survivor, l.Keys[0], l.Keys[survivorSeat] = 1, survivorSeat, l.Keys[survivorSeat], a.key
			})
			forcedAt := w.trueTime()
			w.calm()
			w.must(5*time.Second, "a to begin the epoch", func() bool { return a.disk.Now().Hard.Epoch == 1 })
			messages := a.disk.Now().Messages[channels[0]]
			if len(messages) != 3 {
				broken("the epoch begins with %d messages", len(messages))
			}
			for _, m := range messages[1:] {
				if at := m.ID().Time(); at.Before(forcedAt) || at.After(w.trueTime().Add(10*ms)) {
					broken("a send is stamped %v from the force", at.Sub(forcedAt))
				}
			}
		})
	}
}

// Each test from here on fails if one rule is weakened, as the model in test/model does.

func TestANewLeaderChangesNoSeatBeforeItHasCommitted(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.intercept = func(_, _ *bridge, e *savepb.Envelope) bool {
			var m raftpb.Message
			check(proto.Unmarshal(e.GetRaft(), &m))
			return len(m.Entries) > 0
		}
		a.kill()
		w.must(time.Second, "b to lead", b.process.Core.Leads)
		w.never(10*time.Second, "a Vacate was logged", func() bool {
			return b.process.Core.Seating().Vacating != replica.Nobody || c.process.Core.Seating().Vacating != replica.Nobody
		})
	})
}

// Only a and d have the last message. a goes back to before the move, of which c has never heard.
func TestNoAnswerCountsUnderAnotherRecord(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d, aBack := w.bridges[3], a.keepMachine()
		w.isolate(c)
		w.move(c, d)
		w.confirm(d)
		w.isolate(b)
		w.save()
		aBack()
		w.reconnect()
		for _, other := range w.bridges[3:] {
			w.isolate(other)
		}
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from == b && e.SeatRecord != nil }
		a.start()
		w.never(10*time.Second, "a ended its roll call without d", func() bool { return a.status().Waiting != replica.WaitingForAnswers })
	})
}

func TestAVacateCommitsOnlyOnceBothOtherSeatsHaveIt(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.logVacateAlone(a, b)
		w.reconnect()
		w.isolate(c)
		w.never(10*time.Second, "b helped to commit its own Vacate", func() bool { return !w.holds(b) })
	})
}

func TestAVacateThatIsOnlyLoggedExcusesNoAnswer(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.logVacateAlone(a, b)
		cBack := c.keepMachine()
		w.must(5*time.Second, "another to lead", func() bool { return b.status().Open || c.status().Open })
		w.save()
		cBack()
		w.reconnect()
		w.isolate(b)
		c.start()
		w.never(10*time.Second, "c ended its roll call without b", func() bool { return c.status().Waiting != replica.WaitingForAnswers })
	})
}

func TestABridgeThatIsFilledInCallsTheRoll(t *testing.T) {
	for name, moves := range map[string]bool{"one that returns": false, "a learner that is level": true} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, _, b, c *bridge) {
				w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from == b && e.GetAnswer() != nil }
				filled := c
				if moves {
					filled = w.bridges[3]
					w.move(c, filled)
				} else {
					w.isolate(c)
					w.must(time.Minute, "c's seat to be vacated", func() bool { return !w.holds(c) })
					w.reconnect()
				}
				w.must(5*time.Second, "the Fill", func() bool { return w.holds(filled) })
				w.run(10 * ms)
				w.never(10*time.Second, "it was cleared without b's answer", func() bool { return filled.status().Cleared })
			})
		})
	}
}

func TestARollCallAsksTheBridgeThatAPendingFillNames(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.vacate(b)
		aBack := a.keepMachine()
		// Only a and b learn that the Fill is committed, and a forgets it.
		w.intercept = func(_, to *bridge, _ *savepb.Envelope) bool {
			return to == c && a.process.Core.Seating().Vacancy() == replica.Nobody
		}
		b.start()
		w.must(5*time.Second, "b to call the roll", func() bool { return w.holds(b) && b.process.Core.Seating().Record == w.record })
		w.run(20 * ms)
		w.isolate(b)
		w.intercept = nil
		aBack()
		a.start()
		w.never(10*time.Second, "a was cleared without b's answer", func() bool { return a.status().Cleared })
		if a.status().Waiting != replica.WaitingForInvited || a.process.Core.Seating().Invited != b.key {
			broken("a says that it waits for %s", a.status().Waiting)
		}
	})
}

func TestAnInvitedBridgeIsBelievedThatItHasBeenSeatedThoughTheMapHasMovedOn(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.vacate(b)
		aBack := a.keepMachine()
		w.intercept = func(_, to *bridge, _ *savepb.Envelope) bool {
			return to == c && a.process.Core.Seating().Vacancy() == replica.Nobody
		}
		b.start()
		w.must(5*time.Second, "b to call the roll", func() bool { return w.holds(b) && b.process.Core.Seating().Record == w.record })
		w.run(20 * ms)
		w.intercept = nil
		aBack()
		w.move(b, w.bridges[3])
	})
}

func TestAnInvitedBridgeThatHasNotBeenSeatedAnswers(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d := w.bridges[3]
		w.vacate(c)
		logged := len(b.disk.Now().Entries)
		w.intercept = func(from, _ *bridge, _ *savepb.Envelope) bool { return from == b && len(b.disk.Now().Entries) > logged }
		w.move(c, d)
		w.must(5*time.Second, "b to log the Fill", func() bool { return len(b.disk.Images[b.disk.Synced].Entries) > logged })
		a.crash()
		w.intercept = nil
		w.move(d, c)
		w.must(10*time.Second, "d to stop its seat", func() bool { return d.process == nil })
		c.kill()
		a.start()
		w.save()
	})
}

func TestTheSeatRecordIsAFloor(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		for _, outsider := range w.bridges[3:] {
			w.isolate(outsider)
		}
		c.kill()
		aBack, bBack := a.keepMachine(), b.keepMachine()
		w.save()
		w.vacate(c)
		// All that c ever learns of that time is the record.
		w.isolate(c)
		c.start()
		c.receive(a, &savepb.Envelope{SeatRecord: w.record.Encode()})
		aBack()
		bBack()
		w.carryOver(a)
		w.wantOperator("gone back", 0)
	})
}

func TestARecordFromABridgeWithNoPartInTheShardIsIgnored(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		stranger := w.bridges[5]
		forged := replica.Record{Entry: replica.Position{Term: 99, Index: 99}, Holders: [3]identity.Key{a.key, stranger.key}}
		for _, b := range w.seated() {
			b.receive(stranger, &savepb.Envelope{SeatRecord: forged.Encode()})
		}
		if w.holds(stranger) {
			broken("the stranger has a seat")
		}
	})
}
