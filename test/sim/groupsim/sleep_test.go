package groupsim

import (
	"testing"
	"time"
)

const night = 8 * time.Hour

// scriptOnThreeBridges leaves the seats no other clocks to ask.
func scriptOnThreeBridges(t *testing.T, scene func(w *world, a, b, c *bridge)) {
	t.Helper()
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.remove(w.outsiders()...)
		scene(w, a, b, c)
	})
}

// wantTime confirms a read on each seat and saves a message, all at the true time.
func (w *world) wantTime() {
	for _, b := range w.seated() {
		w.confirm(b)
		if wrong := b.process.Core.Trusted().Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
			broken("%v judges grants by a time that is off by %v", b, wrong)
		}
	}
	if wrong := w.save().id.Time().Sub(w.trueTime()); wrong.Abs() > time.Second {
		broken("a message's time is off by %v", wrong)
	}
}

// restartWith brings the seats back at once, each with its clock off by so much.
func (w *world) restartWith(skews ...time.Duration) {
	for i, b := range w.seated() {
		b.crash()
		b.skew = skews[i]
		b.start()
	}
	w.must(time.Minute, "a leader", func() bool {
		return w.bridges[0].status().Settled || w.bridges[1].status().Settled || w.bridges[2].status().Settled
	})
}

func TestHostsThatHaveSleptTogetherWakeWithTheRightTime(t *testing.T) {
	for name, errors := range map[string][3]time.Duration{
		"right":           {},
		"a second apart":  {1200 * ms, 0, -1200 * ms},
		"one a year fast": {365 * 24 * time.Hour, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOnThreeBridges(t, func(w *world, a, _, _ *bridge) {
				w.skipped = night
				for i, b := range w.seated() {
					b.skew = errors[i]
					b.process.Core.SetSleep(night + b.skew)
				}
				if a.status().Open {
					broken("the leader would date a message by the time before the sleep")
				}
				w.run(200 * ms)
				w.wantTime()
			})
		})
	}
}

func TestASleepExcusesNoLongerStep(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, _, _, _ *bridge) {
		w.skipped = night
		for _, b := range w.seated() {
			b.skew = night
			b.process.Core.SetSleep(night)
		}
		w.run(5 * time.Second)
		w.wantTime()
	})
}

func TestTwoClocksThatAreBrieflyAheadAtAStartLeaveNoTimeAhead(t *testing.T) {
	for right := range 3 {
		scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
			skews := []time.Duration{night, night, night}
			skews[right] = 0
			w.restartWith(skews...)
			// The next leader must wait too.
			w.run(2 * time.Second)
			w.isolate(w.bridges[a.status().Leader])
			w.run(10 * time.Second)
			w.reconnect()
			a.skew, b.skew, c.skew = 0, 0, 0
			w.run(2 * time.Second)
			w.wantTime()
		})
	}
}

// The seats see the same as when two clocks are ahead.
func TestAClockThatHasMissedAnOutageCostsOnlyTime(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, _, _, _ *bridge) {
		w.skipped = night
		w.restartWith(0, 0, -night)
		w.wantTime()
	})
}

func TestAClockThatIsBehindTheLogAtAStartCostsNothing(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, _, _, _ *bridge) {
		w.skipped = night
		w.restartWith(0, 0, -2*night)
		w.must(time.Second, "the leader to take sends", func() bool { return w.leader() != nil })
		w.wantTime()
	})
}
