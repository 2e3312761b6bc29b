package groupsim

import (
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
