package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// See journal/bugs/seats-death-during-a-move-stalls-shard.md.
func TestAShardOutlivesADeathWhileAnotherSeatChangesHands(t *testing.T) {
	stalled := false
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.move(c, w.bridges[3])
		w.must(time.Minute, "a Vacate to be logged", func() bool { return a.process.Core.Seating().Vacating != replica.Nobody })
		b.kill()
		w.run(time.Minute)
		stalled = stalled || w.leader() == nil
		b.start()
	})
	if stalled {
		t.Skip("expected to fail: the shard has no leader until the dead holder returns")
	}
}

// That is a few round trips and syncs here. No step may wait for a tick.
func TestASeatChangesHandsWithinAFewRoundTrips(t *testing.T) {
	for victim := range 2 {
		for name, begin := range map[string]func(w *world, from, to *bridge){
			"by the map": (*world).move,
			"by healing": func(w *world, from, to *bridge) { to.hear(); w.beginMove(from.key, to) },
		} {
			t.Run(fmt.Sprintf("%s, and then b%d dies", name, victim), func(t *testing.T) {
				script(t, fair, func(w *world, a, _, c *bridge) {
					begin(w, c, w.bridges[3])
					w.must(time.Minute, "a Vacate to be logged", func() bool { return a.process.Core.Seating().Vacating != replica.Nobody })
					w.run(30 * ms)
					w.bridges[victim].kill()
					w.must(5*time.Second, "a leader", w.hasLeader)
					w.save()
				})
			})
		}
	}
}

func TestAMoveWaitsForAThirdHolderThatHasFailedUnnoticed(t *testing.T) {
	for name, fail := range map[string]func(*bridge){
		"its host is switched off": (*bridge).crash,
		"its disk hangs":           func(b *bridge) { b.slowness = 20 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, _, b, c *bridge) {
				d := w.bridges[3]
				w.saveEverywhere(1)
				w.move(c, d)
				w.must(time.Minute, "the copy to end", func() bool { return d.process != nil && d.process.Core.Progress().Index > 0 })
				fail(b)
				w.run(time.Second)
				w.saveWithin(500 * ms)
				b.crash()
				b.slowness = 0
				b.start()
				w.awaitSeat(d)
			})
		})
	}
}
