package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func TestAHolderThatIsHeardButHearsNothingIsVacated(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.block(a, c, true)
		w.block(b, c, true)
		w.never(29*time.Second, "c's seat was vacated early", func() bool { return !w.holds(c) })
		w.must(2*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
		w.never(time.Minute, "c got its seat back", func() bool { return w.holds(c) })
	})
}

func TestAHolderWhoseDiskHangsIsVacatedUntilItSyncs(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		c.slowness = 2 * time.Minute
		w.save()
		w.never(29*time.Second, "c's seat was vacated early", func() bool { return !w.holds(c) })
		w.must(2*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
		w.never(time.Minute, "c got its seat back", func() bool { return w.holds(c) })
		c.slowness = 0
		w.must(time.Minute, "c to be cleared", func() bool { return w.holds(c) && c.status().Cleared })
	})
}

func TestAHolderThatIsMostlySilentIsMostlyVacant(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		w.isolate(c)
		w.run(25 * time.Second)
		for range 4 {
			w.reconnect()
			w.run(time.Second)
			w.isolate(c)
			w.must(8*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
			w.run(17 * time.Second)
		}
	})
}

func TestAHolderThatIsMostlyThereKeepsItsSeat(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		for range 4 {
			w.isolate(c)
			w.never(20*time.Second, "c's seat was vacated", func() bool { return !w.holds(c) })
			w.reconnect()
			w.run(25 * time.Second)
		}
	})
}

func TestAFullDiskIsNotVacatedForWhatItWasNotSent(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		c.setSpace(savepb.Space_SPACE_EXHAUSTED)
		w.run(time.Second)
		w.save()
		w.never(time.Minute, "c's seat was vacated", func() bool { return !w.holds(c) })
		c.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

// On a narrow link, heartbeats wait for seconds behind each large append.
func TestAHolderThatHearsItsLeaderInBurstsKeepsItsSeat(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		for range 20 {
			w.block(a, c, true)
			w.never(4*time.Second, "c's seat was vacated", func() bool { return !w.holds(c) })
			w.reconnect()
			w.run(200 * ms)
		}
	})
}

func TestAReturningHolderHasTimeForItsFirstAppend(t *testing.T) {
	script(t, fair, func(w *world, _, _, c *bridge) {
		w.isolate(c)
		w.must(31*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
		w.run(time.Second)
		w.reconnect()
		w.must(5*time.Second, "c to be seated", func() bool { return w.holds(c) })
		// Until it is cleared, it says nothing while it waits.
		w.isolate(c)
		w.never(29*time.Second, "c's seat was vacated early", func() bool { return !w.holds(c) })
		w.must(2*time.Second, "c's seat to be vacated", func() bool { return !w.holds(c) })
	})
}
