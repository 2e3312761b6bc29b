package hub

import (
	"sync"
	"time"
)

const (
	// batchTime bounds one turn of the waiting jobs, and so what they add to the wait of a caller of Lock.
	batchTime = 5 * time.Millisecond
	// Turns come seldom on a full machine. So one may last a waitsPerBatch-th of what its jobs have waited, up to longestBatch.
	waitsPerBatch = 4
	longestBatch  = 40 * time.Millisecond
)

// batches are the jobs of DoBehind.
type batches struct {
	mu      sync.Mutex
	waiting []batched
	// served is set while a goroutine has the duty of doing them.
	served bool
}

type batched struct {
	job      func(now time.Duration)
	done     chan struct{}
	joinedAt time.Time
}

// DoBehind runs a job under the lock, and returns when it is done. It is for what each peer of a crowd needs. The jobs that
// wait share their turns, since on a full machine each turn costs a wait for a processor (journal/lock-convoy.md).
// What the job has sent may not be written yet.
func (h *Hub) DoBehind(job func(now time.Duration)) {
	if done := h.batches.join(job); done != nil {
		<-done
		return
	}
	job(h.Lock())
	if more := h.batches.keepServing(); more {
		go h.serveBatches()
	}
	h.Unlock()
}

// DelayBehind returns how long the oldest of DoBehind's waiting jobs has waited.
func (h *Hub) DelayBehind() time.Duration {
	b := &h.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		return 0
	}
	return time.Since(b.waiting[0].joinedAt)
}

// join returns nil if no job is ahead. The caller then has the duty.
func (b *batches) join(job func(now time.Duration)) (done chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.served {
		done = make(chan struct{})
		b.waiting = append(b.waiting, batched{job, done, time.Now()})
	}
	b.served = true
	return done
}

// keepServing ends the duty if no job waits.
func (b *batches) keepServing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.served = len(b.waiting) > 0
	return b.served
}

func (b *batches) take() (next batched) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, b.waiting[0] = b.waiting[0], batched{}
	b.waiting = b.waiting[1:]
	return next
}

// serveBatches leaves each turn's writes to another goroutine. On a full host a write also runs all others
// that are due, and the whole line would stand still meanwhile.
func (h *Hub) serveBatches() {
	for more := true; more; {
		var served []chan struct{}
		began, length := h.Lock(), batchTime
		for now := began; more && now-began < length; now = h.now() {
			next := h.batches.take()
			length = min(max(length, time.Since(next.joinedAt)/waitsPerBatch), longestBatch)
			next.job(now)
			served, more = append(served, next.done), h.batches.keepServing()
		}
		if sent := h.release(); more {
			go finishBatch(sent, served)
		} else {
			finishBatch(sent, served)
		}
	}
}

func finishBatch(sent unwritten, served []chan struct{}) {
	for _, done := range served {
		close(done)
	}
	sent.write()
}
