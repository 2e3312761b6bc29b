package bridge

import (
	"sync"
	"time"
)

const (
	// askedSyncTime is what a sync gets before the bridge tells a fellow or a command that it does not keep up.
	askedSyncTime = fellowTime * 3 / 4
	// A prober of /readyz may allow only a second, and gives a slow disk as long as a seat gets to reach its quorum.
	readySyncWait, readySyncTime = 200 * time.Millisecond, 3 * time.Second
)

// diskProbe syncs the store when somebody asks how the bridge is. A quiet shard writes nothing, so its seats would not notice a hung disk.
type diskProbe struct {
	mu    sync.Mutex
	began time.Time
	// done is closed when the sync that is under way returns. It is nil between syncs.
	done chan struct{}
}

// hangs reports whether a sync has taken as long as limit. It waits for that for no longer than wait.
func (p *diskProbe) hangs(syncStore func(), wait, limit time.Duration) bool {
	began, done := p.begin(syncStore)
	select {
	case <-done:
		return false
	case <-time.After(min(wait, limit-time.Since(began))):
		return time.Since(began) >= limit
	}
}

func (p *diskProbe) begin(syncStore func()) (time.Time, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done == nil {
		p.began, p.done = time.Now(), make(chan struct{})
		go func() {
			syncStore()
			p.mu.Lock()
			defer p.mu.Unlock()
			close(p.done)
			p.done = nil
		}()
	}
	return p.began, p.done
}

// provenStatus is Status, in which no seat keeps up while the disk hangs.
func (b *Bridge) provenStatus(channel string, wait, limit time.Duration) Status {
	hangs := b.departure.disk.hangs(b.host.Sync, wait, limit)
	status := b.Status(channel)
	for i, seat := range status.Shards {
		if hangs {
			status.Ready, status.Shards[i].OutOfTouch = false, seat.Cleared
		}
	}
	return status
}
