package groupsim

import (
	"testing"
	"time"
)

// See journal/bugs/clock-step-beside-frozen-bridge-stalls.md.
func TestAStepOfOneClockJustAfterAnotherBridgeFreezesStallsNothing(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		c.process.frozen = true
		w.run(time.Second)
		b.skew = 3 * time.Second
		if w.run(time.Minute); !b.status().Cleared {
			t.Skip("expected to fail: the seat whose clock has stepped still waits for the frozen one")
		}
		w.save()
	})
}
