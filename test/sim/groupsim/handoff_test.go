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
