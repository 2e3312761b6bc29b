package groupsim

import (
	"slices"
	"testing"
	"time"
)

// The times here are simulated, so they hold on any machine.

var faraway = weather{delay: 150 * ms, jitter: 20 * ms, sync: 5 * ms, keepBytes: 1 << 20}

func TestFailoverTimes(t *testing.T) {
	faults := []struct {
		name      string
		strike    func(w *world, leader *bridge)
		near, far time.Duration
	}{
		{"killed", func(_ *world, leader *bridge) { leader.kill() }, 50 * ms, 1100 * ms},
		{"frozen", func(_ *world, leader *bridge) { leader.process.frozen = true }, 1000 * ms, 1800 * ms},
		{"cut off", (*world).isolate, 1000 * ms, 1800 * ms},
		{"deaf", func(w *world, leader *bridge) {
			for _, other := range w.bridges {
				w.block(other, leader, true)
			}
		}, 1300 * ms, 2800 * ms},
		{"drained", func(_ *world, leader *bridge) { leader.do(leader.process, leader.process.Core.Drain) }, 50 * ms, 1200 * ms},
		{"stuck on its disk", func(w *world, leader *bridge) {
			leader.slowness = 5 * time.Second
			w.attempt(leader, w.newSend(0, nil))
		}, 800 * ms, 1800 * ms},
	}
	for _, fault := range faults {
		for i, conditions := range []weather{fair, faraway} {
			var times []time.Duration
			script(t, conditions, func(w *world, a, _, _ *bridge) {
				w.run(time.Second + w.upTo(time.Second))
				began := w.now
				fault.strike(w, a)
				w.must(time.Minute, "a new leader", func() bool { return w.leader() != nil && w.leader() != a })
				times, a.slowness = append(times, w.now-began), 0
			})
			slowest, limit := slices.Max(times), []time.Duration{fault.near, fault.far}[i]
			t.Logf("%s, round trip %v: a new leader takes sends after %v at worst", fault.name, 2*conditions.delay, slowest.Round(ms))
			if slowest > limit {
				t.Errorf("%s: that is over %v", fault.name, limit)
			}
		}
	}
}

func TestNoFailoverWithoutAFault(t *testing.T) {
	script(t, faraway, func(w *world, a, b, c *bridge) {
		term := a.status().Term
		w.jitter = 100 * ms
		for range 100 {
			// The whole machine stalls, or one follower does, or one follower's link to the leader.
			stalled := pick(w, []*bridge{a, b, c}, []*bridge{b}, nil)
			for _, each := range stalled {
				each.process.frozen = true
			}
			w.block(a, c, stalled == nil)
			w.run(w.upTo(3 * time.Second))
			for _, each := range stalled {
				each.thaw()
			}
			w.reconnect()
			w.run(2 * time.Second)
			w.save()
		}
		if now := w.leader().status().Term; now != term {
			broken("the term rose from %d to %d", term, now)
		}
	})
}

func TestSeatsOnABusyMachineWaitLonger(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		term := a.status().Term
		w.run(time.Second)
		b.process.frozen, c.process.frozen = true, true
		w.run(300 * ms)
		a.process.frozen = true
		b.thaw()
		c.thaw()
		w.never(1200*ms, "busy followers held an election", func() bool { return b.status().Term != term })
		w.must(time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
	})
}

func TestOneWrongClockDoesNotMoveGroupTime(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		onTime := func() {
			w.run(3 * time.Second)
			if off := w.save().id.Time().Sub(dawn.Add(w.now)).Abs(); off > 100*ms {
				broken("with b0's clock off by %v, a message is stamped %v from true time", a.skew, off)
			}
		}
		for _, a.skew = range []time.Duration{24 * time.Hour, -24 * time.Hour, 30 * time.Second, -30 * time.Second} {
			onTime()
			w.isolate(c)
			onTime()
			w.reconnect()
		}
	})
}

// The new leader's time is then the log's last stamp, so its first messages follow that with no gap.
func TestNoMessageIsTakenForLostWhenClocksComeBackBehindTheLog(t *testing.T) {
	script(t, fair, func(w *world, _, _, _ *bridge) {
		for range 10 {
			for _, b := range w.seated() {
				b.crash()
				b.skew -= 30 * time.Second
				b.start()
			}
			w.must(time.Minute, "a leader", func() bool { return w.leader() != nil })
			w.save()
		}
	})
}

// A vote counts only once it is synced, so an election that is given up sooner is never won.
func TestSlowDisksStillElectALeader(t *testing.T) {
	for _, slow := range [][2]time.Duration{{600 * ms, 600 * ms}, {3 * time.Second, 3 * time.Second}, {0, 3 * time.Second}, {3 * time.Second, 0}} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			b.slowness, c.slowness = slow[0], slow[1]
			w.attempt(a, w.newSend(0, nil))
			w.run(100 * ms)
			term, began := a.status().Term, w.now
			a.kill()
			w.must(time.Minute, "a new leader", func() bool { return w.leader() != nil })
			// It takes the write under way, a vote and the leader's first entry.
			if took := w.now - began; took > 3*max(slow[0], slow[1])+500*ms || w.leader().status().Term > term+1 {
				broken("with syncs of %v, term %d was followed by term %d after %v", slow, term, w.leader().status().Term, took)
			}
			b.slowness, c.slowness = 0, 0
		})
	}
}
