package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// restTime is how long no compaction begins after one has failed.
const restTime = 5 * time.Second

// compactions is the store's pebble.CompactionScheduler. It lets none begin until the database is open. Pebble flushes what it
// has replayed, and would then also wait for the compaction that this sets off, which can rewrite hundreds of megabytes.
type compactions struct {
	db      pebble.DBForCompaction
	allowed atomic.Bool
	running atomic.Int32
	// limit is how many Pebble wanted at once when it last said so.
	limit atomic.Int32

	// granting is held for the calls that take Pebble's lock, and guards closed.
	granting sync.Mutex
	closed   bool
}

func (c *compactions) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactions) Unregister() {
	c.granting.Lock()
	defer c.granting.Unlock()
	c.closed = true
}

// TrySchedule runs under Pebble's lock.
func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !c.hasRoom() {
		return false, nil
	}
	c.running.Add(1)
	return true, grant{c}
}

// UpdateGetAllowedWithoutPermission may run under Pebble's lock too.
func (c *compactions) UpdateGetAllowedWithoutPermission() {
	limit := int32(c.db.GetAllowedWithoutPermission())
	before := c.limit.Swap(limit)
	if limit > before {
		go c.startWaiting()
	}
}

func (c *compactions) hasRoom() bool {
	return c.allowed.Load() && int(c.running.Load()) < c.db.GetAllowedWithoutPermission()
}

func (c *compactions) startWaiting() {
	c.granting.Lock()
	defer c.granting.Unlock()
	for !c.closed && c.hasRoom() {
		if waiting, _ := c.db.GetWaitingCompaction(); !waiting {
			return
		}
		started := c.db.Schedule(grant{c})
		if !started {
			return
		}
		c.running.Add(1)
	}
}

func (c *compactions) allow() {
	c.allowed.Store(true)
	c.startWaiting()
}

func (c *compactions) rest() {
	wasAllowed := c.allowed.Swap(false)
	if wasAllowed {
		time.AfterFunc(restTime, c.allow)
	}
}

// grant lets one compaction run.
type grant struct{ by *compactions }

func (grant) Started()                                          {}
func (grant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (grant) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (g grant) Done() {
	g.by.running.Add(-1)
	g.by.startWaiting()
}
