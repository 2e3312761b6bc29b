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
	// intake are jobs that take on new work. A turn does only a few, so a flood holds up neither the answers to the work in hand nor the timer.
	intake []func(now time.Duration)
	// due is set from the start of a goroutine for the next turn until that has taken its jobs.
	due bool
}

const intakePerTurn = 128

// soon runs a job under the hub's lock, in the order of the calls. It never blocks, so the caller
// must bound what it asks for.
func (b *Bridge) soon(job func(now time.Duration)) { b.addErrand(&b.errands.waiting, job) }

// afterOthers is soon for a job that takes on new work.
func (b *Bridge) afterOthers(job func(now time.Duration)) { b.addErrand(&b.errands.intake, job) }

func (b *Bridge) addErrand(line *[]func(now time.Duration), job func(now time.Duration)) {
	if first := b.errands.add(line, job); first {
		go b.runErrands()
	}
}

// add reports whether the caller must see to the next turn.
func (e *errands) add(line *[]func(now time.Duration), job func(now time.Duration)) (first bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	*line = append(*line, job)
	first, e.due = !e.due, true
	return first
}

// await is soon, and returns when the job is done.
func (b *Bridge) await(job func(now time.Duration)) {
	done := make(chan struct{})
	first := b.errands.add(&b.errands.waiting, func(now time.Duration) {
		job(now)
		close(done)
	})
	if first {
		// The caller has to wait anyway, and another goroutine would wake another thread.
		b.runErrands()
	}
	<-done
}

func (b *Bridge) runErrands() {
	now := b.hub.Lock()
	defer b.hub.Unlock()
	e := &b.errands
	e.mu.Lock()
	taken := min(len(e.intake), intakePerTurn)
	jobs := append(e.waiting, e.intake[:taken]...) //nolint:gocritic // The line is given up.
	clear(e.intake[:taken])
	e.waiting, e.intake = nil, e.intake[taken:]
	e.due = len(e.intake) > 0
	if e.due {
		go b.runErrands()
	}
	e.mu.Unlock()
	for _, job := range jobs {
		job(now)
	}
}
