package groupsim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/test/rig/slow"
)

// wantTimeUnderEachLeader checks the time for longer than a leader takes to follow a step of a night.
func (w *world) wantTimeUnderEachLeader() {
	for range 2 {
		for range 12 {
			w.wantTime()
			w.run(5 * time.Second)
		}
		w.cutPower(w.leader())
	}
	w.wantTime()
}

func TestTwoClocksThatStayAheadAfterAStartLeaveNoTimeAhead(t *testing.T) {
	slow.Test(t)
	for right := range 3 {
		script(t, fair, func(w *world, _, _, _ *bridge) {
			// That leaves four, five or six bridges.
			w.remove(w.bridges[4+right:]...)
			skews := []time.Duration{night, night, night}
			skews[right] = 0
			w.restartWith(skews...)
			w.wantTimeUnderEachLeader()
		})
	}
}

func TestTheOtherBridgesOverruleThreeSeatsThatAreWrongAlike(t *testing.T) {
	for _, off := range []time.Duration{night, -night} {
		script(t, fair, func(w *world, _, _, _ *bridge) {
			// Three of six are a tie. Against clocks that are behind, what the seats have applied and synced settles it.
			w.save()
			w.run(time.Second)
			w.skipped = time.Hour
			w.restartWith(off, off, off)
			w.wantTimeUnderEachLeader()
		})
	}
}

func TestTheOtherBridgesOverruleAStepOfTheSeatsClocks(t *testing.T) {
	for _, off := range []time.Duration{night, -night} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			a.skew, b.skew, c.skew = off, off, off
			w.wantTimeUnderEachLeader()
		})
	}
}

// a is the last to be cleared, so its start is not cold, and it is then elected.
func TestALeaderThatHasNotStartedColdAsksBeforeItsFirstLeap(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		for _, outsider := range w.outsiders() {
			outsider.slowAnswers = time.Second
			w.separate(a, outsider)
		}
		w.intercept = func(_, _ *bridge, e *savepb.Envelope) bool { return e.GetRaft() != nil }
		a.skew, b.skew, c.skew = night, night, night
		w.cutPower(a, b, c)
		w.must(10*time.Second, "a to be cleared", func() bool { return a.status().Cleared })
		w.reconnect()
		w.separate(b, c)
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from != a && isPreVote(e) }
		w.must(10*time.Second, "a to lead", func() bool { return w.leader() == a })
		w.wantTime()
	})
}

func isPreVote(e *savepb.Envelope) bool {
	var m raftpb.Message
	check(proto.Unmarshal(e.GetRaft(), &m))
	return m.GetType() == raftpb.MsgPreVote
}

func TestAMinorityOfWrongOutsidersMovesNoTime(t *testing.T) {
	for _, off := range []time.Duration{night, -night} {
		script(t, fair, func(w *world, _, _, _ *bridge) {
			w.bridges[3].skew, w.bridges[4].skew, w.skipped = off, off, 2*night
			w.restartWith(0, 0, 0)
			w.wantTime()
		})
	}
}

func TestAStepOfAllBridgesClocksIsFollowed(t *testing.T) {
	script(t, fair, func(w *world, _, _, _ *bridge) {
		w.skipped = night
		w.run(45 * time.Second)
		w.wantTime()
	})
}

func TestTheOtherBridgesSettleADisputeBetweenTwoSeats(t *testing.T) {
	for _, paused := range []bool{true, false} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			c.crash()
			w.run(time.Second)
			if a.skew = -20 * time.Second; paused {
				// Both its clocks lose the time, too slowly for an election.
				for a.skew = 0; a.unnoticed < 20*time.Second; w.run(100 * ms) {
					a.skew, a.unnoticed = a.skew-10*ms, a.unnoticed+10*ms
				}
			}
			w.run(25 * time.Second)
			if wrong := w.save().id.Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
				broken("a message's time is off by %v", wrong)
			}
			if wrong := b.process.Core.Trusted().Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
				broken("grants are judged by a time that is off by %v", wrong)
			}
		})
	}
}

func TestALeaderWhoseMachinePausedBesideAVacantSeatTakesNoTimeBack(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		const pause = 20 * time.Second
		c.crash()
		w.run(3 * time.Second)
		a.process.frozen = true
		w.run(pause)
		a.skew, a.unnoticed = -pause, pause
		a.thaw()
		if wrong := w.save().id.Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
			broken("a message's time is off by %v", wrong)
		}
		if w.confirm(b); w.trueTime().Sub(b.process.Core.Trusted().Time()).Abs() > time.Second {
			broken("grants are judged by the time %v at %v", b.process.Core.Trusted().Time(), w.trueTime())
		}
	})
}

func TestNoPauseOfALeaderBesideAVacantSeatMisdatesAMessage(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			c.kill()
			for _, pause := range []time.Duration{6 * time.Second, 20 * time.Second, 4 * time.Second} {
				w.run(3 * time.Second)
				a.process.frozen = true
				if w.run(pause / 2); restarts {
					b.crash()
					b.start()
				}
				w.run(pause / 2)
				a.skew, a.unnoticed = a.skew-pause, a.unnoticed+pause
				a.thaw()
				if w.confirm(b); w.trueTime().Sub(b.process.Core.Trusted().Time()).Abs() > time.Second {
					broken("after %v, grants are judged by the time %v at %v", pause, b.process.Core.Trusted().Time(), w.trueTime())
				}
				if wrong := w.save().id.Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
					broken("after %v, a message's time is off by %v", pause, wrong)
				}
			}
		})
	}
}

// pauseMachine stops a bridge with both its clocks, for as long as meanwhile takes.
func (w *world) pauseMachine(b *bridge, meanwhile func()) {
	began := w.now
	b.process.frozen = true
	meanwhile()
	b.skew, b.unnoticed = b.skew-(w.now-began), b.unnoticed+(w.now-began)
	b.thaw()
}

func (w *world) wantTimeOn(seats ...*bridge) {
	if wrong := w.save().id.Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
		broken("a message's time is off by %v", wrong)
	}
	for _, b := range seats {
		if w.confirm(b); w.trueTime().Sub(b.process.Core.Trusted().Time()).Abs() > time.Second {
			broken("%v judges grants by the time %v at %v", b, b.process.Core.Trusted().Time(), w.trueTime())
		}
	}
}

func TestNoPauseOfOneOfTheLastTwoBridgesMisdatesAMessage(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		for i, pause := range []time.Duration{6 * time.Second, 20 * time.Second, 1500 * ms, 40 * time.Second, 4 * time.Second} {
			w.run(3 * time.Second)
			w.pauseMachine([]*bridge{a, a, a, b, a}[i], func() { w.run(pause) })
			w.wantTimeOn(a, b)
		}
	})
}

// Neither can tell whether a was paused or b's clocks have leapt.
func TestTheLastTwoBridgesWaitIfNeitherSawTheMissingTimePass(t *testing.T) {
	const missing = 20 * time.Second
	faults := []func(w *world, a, b *bridge){
		func(w *world, a, b *bridge) {
			w.pauseMachine(a, func() { b.crash(); w.run(missing); b.start() })
		},
		func(w *world, a, b *bridge) {
			w.pauseMachine(a, func() { b.process.frozen = true; w.run(missing); b.thaw() })
		},
		func(_ *world, _, b *bridge) { b.skew, b.unnoticed = missing, -missing },
		func(_ *world, _, b *bridge) { b.crash(); b.skew = missing; b.start() },
	}
	for _, fault := range faults {
		for _, thirdReturns := range []bool{false, true} {
			scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
				w.vacate(c)
				w.run(3 * time.Second)
				fault(w, a, b)
				open := func() bool { return a.status().Open || b.status().Open }
				w.run(time.Second)
				for range 150 {
					if w.run(100 * ms); open() {
						broken("the shard has guessed the time")
					}
				}
				if thirdReturns {
					c.start()
				} else {
					a.skew, b.skew = 0, 0
				}
				w.must(25*time.Second, "the shard to go on", open)
				w.wantTimeOn(a, b)
			})
		}
	}
}

func TestAStepOfOneWallClockStallsNeitherOfTheLastTwoBridges(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		for _, wrong := range []*bridge{a, b} {
			for _, wrong.skew = range []time.Duration{-time.Hour, 0, 1500 * ms, 0, time.Hour, 0} {
				w.run(5 * time.Second)
				w.wantTimeOn(a, b)
			}
		}
	})
}
