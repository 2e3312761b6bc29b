package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// restTime is how long no compaction begins after one has failed.
const restTime = 5 * time.Second

// compactions lets none begin until the database is open. Pebble flushes what it has replayed, and would
// then also wait for the compaction that this sets off, which can rewrite hundreds of megabytes.
type compactions struct {
	pebble.CompactionScheduler
	allowed atomic.Bool
}

// newCompactions wraps the only scheduler that Pebble exports. It lacks the default's timer, so it looks for
// work only when a flush or a compaction ends, or one is asked for.
func newCompactions() *compactions {
	return &compactions{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !c.allowed.Load() {
		return false, nil
	}
	return c.CompactionScheduler.TrySchedule()
}

// allow starts the compaction that waits, by handing a grant back unused.
func (c *compactions) allow() {
	c.allowed.Store(true)
	if granted, grant := c.TrySchedule(); granted {
		grant.Done()
	}
}

func (c *compactions) rest() {
	if c.allowed.Swap(false) {
		time.AfterFunc(restTime, c.allow)
	}
}

func (c *compactions) Register(goroutines int, db pebble.DBForCompaction) {
	c.CompactionScheduler.Register(goroutines, heldBack{db, &c.allowed})
}

// heldBack keeps the end of one compaction from starting the next while none is allowed.
type heldBack struct {
	pebble.DBForCompaction
	allowed *atomic.Bool
}

func (h heldBack) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	if !h.allowed.Load() {
		return false, pebble.WaitingCompaction{}
	}
	return h.DBForCompaction.GetWaitingCompaction()
}
