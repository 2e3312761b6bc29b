package bridge

import (
	"sync"
	"time"
)

// errands are small jobs that need the hub's lock. All that wait are done in one turn at it, and
// what they send to one link leaves in one write. On a busy machine each turn costs a wait for a
// processor, so a line of them took seconds.
type errands struct {
	mu      sync.Mutex
	waiting []func(now time.Duration)
}

// soon runs a job under the hub's lock, in the order of the calls. It never blocks, so the caller
// must bound what it asks for.
func (b *Bridge) soon(job func(now time.Duration)) {
	e := &b.errands
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waiting = append(e.waiting, job); len(e.waiting) == 1 {
		go b.runErrands()
	}
}

// await is soon, and returns when the job is done.
func (b *Bridge) await(job func(now time.Duration)) {
	done := make(chan struct{})
	b.soon(func(now time.Duration) {
		job(now)
		close(done)
	})
	<-done
}

func (b *Bridge) runErrands() {
	now := b.hub.Lock()
	defer b.hub.Unlock()
	e := &b.errands
	e.mu.Lock()
	jobs := e.waiting
	e.waiting = nil
	e.mu.Unlock()
	for _, job := range jobs {
		job(now)
	}
}
