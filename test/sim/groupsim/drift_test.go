package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestShortPausesOfOneOfTheLastTwoBridgesMisdateNoMessage(t *testing.T) {
	slow.Test(t)
	for _, pauses := range [][]time.Duration{{400 * ms}, {150 * ms}, {700 * ms}, {400 * ms, 5 * time.Second, 250 * ms, 600 * ms}} {
		for paused := range 2 {
			t.Run(fmt.Sprint(pauses, " of b", paused), func(t *testing.T) {
				scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
					w.vacate(c)
					for i := range 16 {
						w.run(3 * time.Second)
						w.pauseMachine(w.bridges[paused], func() { w.run(pauses[i%len(pauses)]) })
					}
					w.wantTimeOn(a, b)
				})
			})
		}
	}
}

// runClocksAt has a bridge's monotonic clock run at a speed, and its wall clock too if wall is set, until stop is called.
func (w *world) runClocksAt(b *bridge, speed float64, wall bool) (stop func()) {
	const step = 2 * ms
	gain, running := time.Duration((speed-1)*float64(step)), true
	var next func()
	next = func() {
		if !running {
			return
		}
		if b.unnoticed -= gain; wall {
			b.skew += gain
		}
		w.after(step, next)
	}
	next()
	return func() { running = false }
}

// wantNoMisdating tries a send every half second. It returns how many were saved.
func (w *world) wantNoMisdating(d, tolerance time.Duration) (saved int) {
	for end := w.now + d; w.now < end; {
		s, sent := w.newSend(0, nil), w.trueTime()
		if leader := w.leader(); leader != nil {
			w.attempt(leader, s)
		}
		if w.run(500 * ms); !s.acked {
			continue
		}
		if saved++; s.id.Time().Before(sent.Add(-tolerance)) || s.id.Time().After(w.trueTime().Add(tolerance)) {
			broken("a message's time is off by %v", s.id.Time().Sub(sent))
		}
	}
	return saved
}

// One clock that gains looks like another that loses, and so does a run of very short pauses.
func TestTheLastTwoBridgesWaitWhileTheirClocksDriftApart(t *testing.T) {
	slow.Test(t)
	for _, speed := range []float64{0.6, 0.95, 1.05, 2, 4} {
		for wrong := range 2 {
			t.Run(fmt.Sprintf("b%d at %v", wrong, speed), func(t *testing.T) {
				scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
					w.vacate(c)
					w.run(3 * time.Second)
					stop := w.runClocksAt(w.bridges[wrong], speed, true)
					w.wantNoMisdating(time.Minute, 1100*ms)
					w.must(0, "the status to name the clocks", func() bool { return a.status().Waiting == replica.WaitingForClocks })
					stop()
					w.run(time.Second)
					a.skew, b.skew = 0, 0
					w.must(25*time.Second, "the shard to go on", w.hasLeader)
					w.wantTimeOn(a, b)
				})
			})
		}
	}
}

func TestOneMoreBridgeKeepsAShardGoingWhoseTwoClocksDriftApart(t *testing.T) {
	slow.Test(t)
	for _, speed := range []float64{0.6, 2} {
		for wrong := range 2 {
			t.Run(fmt.Sprintf("b%d at %v", wrong, speed), func(t *testing.T) {
				script(t, fair, func(w *world, _, _, c *bridge) {
					w.remove(w.bridges[4:]...)
					w.vacate(c)
					w.run(3 * time.Second)
					defer w.runClocksAt(w.bridges[wrong], speed, true)()
					// A median that is ahead is doubted at first.
					w.wantNoMisdating(25*time.Second, 1100*ms)
					if saved := w.wantNoMisdating(time.Minute, 1100*ms); saved < 110 {
						broken("only %d of 120 sends were saved", saved)
					}
				})
			})
		}
	}
}

const shortRetention = 100 * time.Second

// wantNoEarlyExpiry wants a message to outlast all that meanwhile does, which takes less than the retention. It then sets the first clock right.
func (w *world) wantNoEarlyExpiry(meanwhile func()) {
	w.publish(func(l *replica.Layout) { l.Retention = shortRetention })
	for _, b := range w.bridges {
		if !b.down {
			b.learn(w.layout)
		}
	}
	w.run(3 * time.Second)
	id, due := w.save().id, w.now+shortRetention
	expired := func() bool { return chain.Stamp(w.bridges[0].disk.Now().Progress.Cutoff) > id.Stamp() }
	if meanwhile(); w.runUntil(due-w.now-time.Second, expired) {
		broken("a message has expired %v early", due-w.now)
	}
	w.bridges[0].skew = 0
}

func TestALeadersFastClockExpiresNothingEarly(t *testing.T) {
	slow.Test(t)
	for _, speed := range []float64{2, 4} {
		for _, wall := range []bool{true, false} {
			for _, vacant := range []bool{true, false} {
				t.Run(fmt.Sprintf("speed %v, wall clock too %t, vacant seat %t", speed, wall, vacant), func(t *testing.T) {
					scriptOnThreeBridges(t, func(w *world, a, _, c *bridge) {
						if vacant {
							w.vacate(c)
						}
						var stop func()
						w.wantNoEarlyExpiry(func() { stop = w.runClocksAt(a, speed, wall) })
						stop()
					})
				})
			}
		}
	}
}

func TestAClockThatRanFastWhileThePartnerWasAwayExpiresNothingEarly(t *testing.T) {
	scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		w.wantNoEarlyExpiry(func() {
			b.crash()
			stop := w.runClocksAt(a, 2, true)
			w.run(60 * time.Second)
			stop()
			b.start()
		})
		// Group time needs that long at half speed.
		w.run(3 * time.Minute)
	})
}
