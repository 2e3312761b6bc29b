package groupsim

import (
	"fmt"
	"testing"
	"time"
)

// See journal/bugs/clock-step-beside-frozen-bridge-stalls.md.
func TestAStepOfOneClockJustAfterAnotherBridgeFreezesStallsNothing(t *testing.T) {
	for _, pair := range [][2]int{{2, 1}, {2, 0}, {0, 1}} {
		for _, delay := range []time.Duration{ms, 150 * ms} {
			t.Run(fmt.Sprintf("b%d freezes and b%d steps, %v apart", pair[0], pair[1], delay), func(t *testing.T) {
				conditions := fair
				conditions.delay = delay
				script(t, conditions, func(w *world, _, _, _ *bridge) {
					frozen, stepped := w.bridges[pair[0]], w.bridges[pair[1]]
					frozen.process.frozen = true
					w.run(time.Second)
					stepped.skew = 3 * time.Second
					w.must(200*ms, "a roll call", func() bool { return !stepped.status().Cleared })
					w.must(7*time.Second, "the shard to go on", func() bool { return stepped.status().Cleared && w.hasLeader() })
					w.save()
					// The two must then find each other, with no restart and no vacancy.
					frozen.thaw()
					w.run(3 * time.Second)
					w.isolate(w.bridges[3-pair[0]-pair[1]])
					stepped.skew = 0
					w.run(3 * time.Second)
					w.saveWithin(5 * time.Second)
				})
			})
		}
	}
}

// resumeBesideOneHolder has a and b save a message that c lacks. It returns as b forgets that, and a is cut off.
func resumeBesideOneHolder(w *world, a, b, c *bridge) {
	b.process.frozen = true
	w.run(200 * ms)
	resume := b.keepMemory(false)
	w.confirm(b)
	w.isolate(c)
	w.save()
	w.run(3 * time.Second)
	resume()
	w.reconnect()
	w.isolate(a)
}

func TestAHostThatResumesWithOldMemoryStillWaitsForBothAnswers(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		resumeBesideOneHolder(w, a, b, c)
		b.thaw()
		w.must(200*ms, "a roll call", func() bool { return !b.status().Cleared })
		w.never(time.Minute, "b was cleared without a's answer", func() bool { return b.status().Cleared })
	})
}

// By the other's clock, no time passes during such a step. It passed before, when the host was resumed.
func TestAResumedHostWhoseClockIsSetLateStillWaitsForBothAnswers(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		b.process.frozen = true
		w.run(200 * ms)
		w.isolate(c)
		w.isolate(b)
		w.run(3 * time.Second)
		b.unnoticed, b.skew = 3*time.Second, -3*time.Second
		w.reconnect()
		w.isolate(c)
		b.thaw()
		w.run(3 * time.Second)
		b.skew = 0
		w.must(200*ms, "a roll call", func() bool { return !b.status().Cleared })
		w.never(time.Minute, "b was cleared without c's answer", func() bool { return b.status().Cleared })
	})
}

// Both may have been resumed, and have had their clocks set in turn.
func TestTwoSeatsWhoseClocksStepDoNotExcuseEachOther(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		c.process.frozen = true
		b.skew = time.Minute
		w.run(5 * time.Second)
		w.must(0, "b to be cleared", func() bool { return b.status().Cleared })
		a.skew = time.Minute
		w.must(200*ms, "a roll call", func() bool { return !a.status().Cleared })
		w.never(time.Minute, "a was cleared without c's answer", func() bool { return a.status().Cleared })
	})
}

func TestASeatWhoseClockStepsAsksTheOutsidersBeforeItExcusesAHolder(t *testing.T) {
	script(t, fair, func(w *world, _, b, _ *bridge) {
		for _, silent := range w.bridges[2:] {
			w.isolate(silent)
		}
		b.skew = 3 * time.Second
		w.must(200*ms, "a roll call", func() bool { return !b.status().Cleared })
		w.never(time.Minute, "b was cleared without a mark", func() bool { return b.status().Cleared })
	})
}
