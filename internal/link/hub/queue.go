package hub

import (
	"math"
	"sync"
	"time"
)

// Rank is a job's place in the queue for the lock. The jobs of one rank keep their order.
type Rank int

const (
	// Trust is for bans and maps. It goes ahead of every job that has yet to begin, even in the middle of a turn.
	Trust Rank = iota
	// Live is for the work in hand: feeds, acks and pings. A turn does all that waited at its start.
	Live
	// Intake is for new sends. A turn does only a few, so a flood holds up neither the answers nor the timer.
	Intake
	// Behind is for what each peer of a crowd needs. It has turns of its own, and the others wait for one at most.
	Behind
	ranks
)

const (
	intakePerTurn = 128
	// batchTime bounds a turn of the jobs that are Behind, and so what they add to the others' wait.
	batchTime = 5 * time.Millisecond
	// Turns come seldom on a full machine. So one may last a waitsPerBatch-th of what its jobs have waited, up to longestBatch.
	waitsPerBatch = 4
	longestBatch  = 40 * time.Millisecond
)

// queue has the jobs that wait for the lock. They share their turns, since on a full machine each turn costs a
// wait for a processor (journal/lock-convoy.md). What they send to one link then also leaves in one write.
type queue struct {
	mu    sync.Mutex
	lines [ranks][]waiting
	// Each is set while a goroutine has the duty of doing the jobs that are Behind, or all the others.
	behindServed, promptServed bool
	waits                      uint64
}

type waiting struct {
	job func(now time.Duration)
	// done is nil if nobody waits for it.
	done     chan struct{}
	joinedAt time.Time
}

// quota is how many more jobs of each rank a turn may do.
type quota [ranks]int

// Do runs a job under the lock, and returns once its turn is over. What the job has sent may not be written yet.
func (h *Hub) Do(rank Rank, job func(now time.Duration)) {
	done := make(chan struct{})
	// The caller has to wait anyway, and another goroutine would wake another thread.
	switch duty := h.queue.join(rank, job, done); {
	case duty && rank == Behind:
		own := h.takeTurn(quota{Behind: 1})
		if h.queue.keepDuty(Behind) {
			go h.serveBehind()
		}
		own.finish()
	case duty:
		h.servePrompt()
	}
	<-done
}

// Get is Do for a job with a result.
func Get[T any](h *Hub, rank Rank, job func(now time.Duration) T) (result T) {
	h.Do(rank, func(now time.Duration) { result = job(now) })
	return result
}

// Queue is Do without the wait, so the caller must bound what it asks for.
func (h *Hub) Queue(rank Rank, job func(now time.Duration)) {
	switch duty := h.queue.join(rank, job, nil); {
	case duty && rank == Behind:
		go h.serveBehind()
	case duty:
		go h.servePrompt()
	}
}

// DelayBehind returns how long the oldest job that is Behind has waited.
func (h *Hub) DelayBehind() time.Duration {
	q := &h.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines[Behind]) == 0 {
		return 0
	}
	return time.Since(q.lines[Behind][0].joinedAt)
}

// Waits counts the calls of Do.
func (h *Hub) Waits() uint64 {
	h.queue.mu.Lock()
	defer h.queue.mu.Unlock()
	return h.queue.waits
}

// join reports whether the caller now has the duty of the job's rank.
func (q *queue) join(rank Rank, job func(now time.Duration), done chan struct{}) (duty bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lines[rank] = append(q.lines[rank], waiting{job, done, time.Now()}); done != nil {
		q.waits++
	}
	served, _ := q.dutyOf(rank)
	duty, *served = !*served, true
	return duty
}

// keepDuty ends a rank's duty if none of its jobs waits.
func (q *queue) keepDuty(rank Rank) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	served, jobs := q.dutyOf(rank)
	*served = jobs > 0
	return *served
}

func (q *queue) hasPrompt() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, jobs := q.dutyOf(Live)
	return jobs > 0
}

// dutyOf needs mu.
func (q *queue) dutyOf(rank Rank) (served *bool, jobs int) {
	if rank == Behind {
		return &q.behindServed, len(q.lines[Behind])
	}
	return &q.promptServed, len(q.lines[Trust]) + len(q.lines[Live]) + len(q.lines[Intake])
}

// take returns the first job that a quota allows, and Trust's in any case.
func (q *queue) take(left *quota) (next waiting, rank Rank) {
	q.mu.Lock()
	defer q.mu.Unlock()
	left[Trust] = 1
	// A line that goes on growing must not keep the turn from ending.
	left[Live] = min(left[Live], len(q.lines[Live]))
	for rank = Trust; rank < ranks; rank++ {
		if line := q.lines[rank]; left[rank] > 0 && len(line) > 0 {
			next, line[0], q.lines[rank] = line[0], waiting{}, line[1:]
			left[rank]--
			break
		}
	}
	return next, rank
}

// turn is what is left to do once the lock is free again.
type turn struct {
	sent   unwritten
	served []chan struct{}
}

func (t turn) finish() {
	for _, done := range t.served {
		close(done)
	}
	t.sent.write()
}

func (h *Hub) takeTurn(left quota) (t turn) {
	began, length := h.Lock(), batchTime
	for now := began; ; now = h.Now() {
		if now-began >= length {
			left[Behind] = 0
		}
		next, rank := h.queue.take(&left)
		if next.job == nil {
			break
		}
		if rank == Behind {
			length = min(max(length, time.Since(next.joinedAt)/waitsPerBatch), longestBatch)
		}
		if next.job(now); next.done != nil {
			t.served = append(t.served, next.done)
		}
	}
	t.sent = h.release()
	return t
}

func (h *Hub) takePromptTurn() turn {
	return h.takeTurn(quota{Live: math.MaxInt, Intake: intakePerTurn})
}

// servePrompt makes its turn's writes itself, since they are the ones that others wait for.
func (h *Hub) servePrompt() {
	t := h.takePromptTurn()
	if h.queue.keepDuty(Live) {
		go h.servePrompt()
	}
	t.finish()
}

// serveBehind leaves each turn's writes to another goroutine. On a full host a write also runs all others
// that are due, and the whole line would stand still meanwhile.
func (h *Hub) serveBehind() {
	for {
		t := h.takeTurn(quota{Behind: math.MaxInt})
		if !h.queue.keepDuty(Behind) {
			t.finish()
			return
		}
		go t.finish()
		// Whoever has their duty may be waiting for a processor, and would lose the lock again.
		if h.queue.hasPrompt() {
			prompt := h.takePromptTurn()
			go prompt.finish()
		}
	}
}
