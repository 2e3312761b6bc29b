package replica

import (
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A virtual machine that is resumed from a snapshot has an old disk, and a memory that says that it is cleared.
// Only its clocks can show that time is missing, so a seat takes a jump of them for a restart.

const (
	// leastWallJump is by how much the wall clock must outrun the monotonic one. No snapshot is taken and resumed faster.
	leastWallJump = 2 * time.Second
	// leastPause is for a hypervisor that puts both clocks forward, which looks like a pause. A seat that is
	// silent for so long is vacated anyway.
	leastPause = 30 * time.Second
)

// jumps reports whether time is missing between the last readings and these.
func (c *clock) jumps(elapsed time.Duration, wall chain.Stamp) bool {
	passed := elapsed - c.elapsed
	return c.wall != 0 && (passed > leastPause || wall > c.wall+span(passed+leastWallJump))
}

func (r *Replica) restartAfterJump(elapsed time.Duration, wall chain.Stamp) {
	// A snapshot that is resumed twice must not draw the same boot twice.
	r.config.Rand = rand.New(rand.NewPCG(r.config.Rand.Uint64(), uint64(wall)))
	var claim claim
	if r.roll.cleared {
		claim = r.roll.alibi.claimAt(r.clock.elapsed, r.pace.ticks)
	}
	r.clock.advance(elapsed, wall, false)
	r.clock.forgetOutsiders()
	if !r.members.dormant {
		r.drain()
		r.vote.noteLoss(ClockJumped)
		r.startUnder(r.members.record)
		r.roll.claim = claim
	}
}
