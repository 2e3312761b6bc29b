package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// A peer subscribes during the pause, by the time of other homes, and has its answer only once the clocks have been set.
func TestEverySeatMovesAGuessBackPastAPauseOfAllThreeMachines(t *testing.T) {
	const pause = time.Minute
	scriptOnThreeBridges(t, func(w *world, a, b, c *bridge) {
		// The seats cannot tell whether this was committed before the pause or after it.
		held := w.save().id.Stamp()
		guess := chain.StampAt(w.trueTime().Add(pause - time.Second - follow.CommitReach))
		w.skipped += pause
		a.skew, b.skew, c.skew = -pause, -pause, -pause
		w.run(time.Second)
		a.skew, b.skew, c.skew = 0, 0, 0
		w.run(20 * time.Second)
		w.wantTime()
		c.crash()
		c.start()
		for _, seat := range w.seated() {
			w.confirm(seat)
			stalls := seat.process.Core.Stalls()
			if start := stalls.SurelyCommitted(guess); start >= held {
				broken("%v starts the subscription %v after the post", seat, start.Time().Sub(held.Time()))
			}
			if later := chain.StampAt(w.trueTime()); stalls.SurelyCommitted(later) != later {
				broken("%v moves a guess from after the pause", seat)
			}
		}
	})
}
