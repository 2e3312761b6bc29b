package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
)

func (w *world) wantStampWithin(limit time.Duration) {
	before := dawn.Add(w.now)
	stamp := w.save().id.Time()
	if off := max(before.Sub(stamp), stamp.Sub(dawn.Add(w.now))); off > limit {
		broken("a message is stamped %v from true time", off)
	}
}

func TestALeadersClockThatIsOffByUnderASecondDoesNotMoveGroupTime(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, a, _, c *bridge) {
		for _, a.skew = range []time.Duration{-900 * ms, 0, 900 * ms, 0} {
			w.run(3 * time.Second)
			w.wantStampWithin(50 * ms)
			w.isolate(c)
			w.run(3 * time.Second)
			w.wantStampWithin(50 * ms)
			w.reconnect()
		}
	})
}

func TestClocksThatAllDisagreeAfterAnOutageGiveTheMiddleTime(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
		w.save()
		for _, seat := range w.seated() {
			seat.crash()
		}
		w.run(time.Minute)
		a.skew, b.skew, c.skew = -1200*ms, 0, 1200*ms
		for _, seat := range w.seated() {
			seat.start()
		}
		w.must(time.Minute, "a leader", func() bool { return w.leader() != nil })
		w.wantStampWithin(100 * ms)
	})
}

// The log of an idle shard is too old to refute a slow clock.
func TestAHolderThatRestartsBesideAVacantSeatKeepsItsPartnersTime(t *testing.T) {
	slow.Test(t)
	for _, skew := range []time.Duration{-2 * time.Minute, -20 * time.Second, 2 * time.Minute} {
		for wrong := range 2 {
			scene := func(w *world, a, b, c *bridge) {
				w.vacate(c)
				[]*bridge{a, b}[wrong].skew = skew
				w.run(150 * time.Second)
				a.crash()
				a.start()
				w.must(3*time.Second, "a leader that knows the time", func() bool { return a.status().Open || b.status().Open })
				w.wantStampWithin(time.Second)
			}
			scriptOnThreeBridges(t, scene)
			script(t, fair, scene)
		}
	}
}
