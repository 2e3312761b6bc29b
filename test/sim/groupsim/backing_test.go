package groupsim

import (
	"testing"
	"time"
)

func TestALeaderThatMayHaveBeenReplacedLogsNoSend(t *testing.T) {
	for name, absence := range map[string]func(w *world, a *bridge){
		"paused": func(w *world, a *bridge) {
			// The followers' last answers wait for it.
			a.process.frozen = true
			w.run(400 * ms)
			w.isolate(a)
			w.run(3 * time.Second)
			a.thaw()
		},
		"asleep": func(w *world, a *bridge) {
			w.isolate(a)
			a.process.Core.SetSleep(1100 * ms)
			a.skew = 1100 * ms
		},
		"starved": func(w *world, a *bridge) {
			setLag(time.Minute, a)
			w.isolate(a)
			w.run(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, faraway, func(w *world, a, _, _ *bridge) {
				w.run(time.Second)
				absence(w, a)
				entries, s := len(a.disk.Now().Entries), w.newSend(0, nil)
				w.attempt(a, s)
				w.must(10*time.Second, "the send to be turned away", func() bool { return len(s.open) == 0 })
				if w.run(time.Second); len(a.disk.Now().Entries) != entries {
					broken("its log has grown")
				}
				a.skew = 0
				setLag(0, a)
			})
		})
	}
}

func TestASendWaitsOneRoundTripMoreAfterAllWerePaused(t *testing.T) {
	script(t, faraway, func(w *world, a, _, _ *bridge) {
		for _, b := range w.seated() {
			b.process.frozen = true
		}
		w.run(3 * time.Second)
		for _, b := range w.seated() {
			b.thaw()
		}
		s := w.newSend(0, nil)
		w.attempt(a, s)
		w.must(750*ms, "the send to be saved", func() bool { return s.acked })
	})
}

func TestALeaderThatKeepsStallingStillSaves(t *testing.T) {
	script(t, faraway, func(w *world, a, _, _ *bridge) {
		stall := func() {
			for _, b := range w.seated() {
				b.process.frozen = true
			}
			w.run(1200 * ms)
			for _, b := range w.seated() {
				b.thaw()
			}
		}
		stall()
		s := w.newSend(0, nil)
		w.attempt(a, s)
		for range 4 {
			w.run(200 * ms)
			stall()
		}
		if w.run(200 * ms); !s.acked {
			broken("a send was not saved in four stalls")
		}
	})
}
