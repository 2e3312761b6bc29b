package fault

import (
	"sync"
	"time"
)

const (
	// syncTrips is how often a sync goes through the device's queue: for the data, the journal, its commit
	// and the cache. That gives the waits that were measured on capped disks while a table was written.
	syncTrips = 4
	pageBytes = 4 << 10
)

// device takes the writes of all files in the order of their coming.
type device struct {
	mu     sync.Mutex
	idleAt time.Time
}

// queue returns when a write will be done.
func (d *device) queue(bytes int64, bytesPerSecond int) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.idleAt.Before(now) {
		d.idleAt = now
	}
	d.idleAt = d.idleAt.Add(time.Duration(max(bytes, pageBytes)) * time.Second / time.Duration(bytesPerSecond))
	return d.idleAt
}
