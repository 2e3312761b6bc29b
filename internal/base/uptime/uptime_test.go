package uptime

import (
	"testing"
	"time"
)

type host struct{ awake, asleep, wrong time.Duration }

func (h *host) Now() (awake, wall time.Duration) { return h.awake, h.SinceBoot() + h.wrong }
func (h *host) SinceBoot() time.Duration         { return h.awake + h.asleep }

func TestSleepIsCountedAndAStepOfTheWallClockIsNot(t *testing.T) {
	start := host{time.Hour, 5 * time.Hour, time.Minute}
	h := start
	watch := Start(&h)
	for _, more := range []host{{awake: time.Second}, {wrong: 8 * time.Hour}, {asleep: 8 * time.Hour}, {wrong: -20 * time.Hour}, {time.Second, time.Minute, time.Hour}} {
		h = host{h.awake + more.awake, h.asleep + more.asleep, h.wrong + more.wrong}
		if awake, slept := watch.Read(); awake != h.awake-start.awake || slept != h.asleep-start.asleep {
			t.Errorf("after %+v it was awake for %v, and asleep for %v", more, awake, slept)
		}
	}
}

func TestTheSystemsBootClockRuns(t *testing.T) {
	clocks := System()
	before := clocks.SinceBoot()
	time.Sleep(20 * time.Millisecond)
	if passed := clocks.SinceBoot() - before; passed < 10*time.Millisecond {
		t.Errorf("it went on by %v", passed)
	}
}
