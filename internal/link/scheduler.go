package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

// jobsPerGoroutine is how many jobs one goroutine runs before others help.
const jobsPerGoroutine = 64

// Scheduler runs a host's schedule on the real clock. While the host has room, only one write in many takes its lock.
type Scheduler struct {
	start  time.Time
	behind func()

	// These copy the core's answers, for readers that take no lock.
	holding, busy atomic.Bool
	delay         atomic.Int64

	mu      sync.Mutex
	core    *schedule.Scheduler
	timer   *time.Timer
	armedAt time.Duration
	// A call of behind has been waiting since lapAt, unless that is Never. The one before it took lap.
	lapAt, lap time.Duration
}

// NewScheduler returns a scheduler with some limits on handshakes. It times behind, which must return once all that
// waited for a processor has had its turn. It needs no closing, since its timer stops when it has nothing to do.
func NewScheduler(handshakes schedule.Limits, behind func()) *Scheduler {
	s := &Scheduler{start: time.Now(), behind: behind, core: schedule.New(handshakes), armedAt: wire.Never, lapAt: wire.Never}
	s.timer = time.AfterFunc(wire.Never, s.review)
	s.timer.Stop()
	return s
}

// Spare reports whether there is room for work that no message waits for.
func (s *Scheduler) Spare() bool { return !s.busy.Load() }

// Delay returns how long live writes have lately waited.
func (s *Scheduler) Delay() time.Duration { return time.Duration(s.delay.Load()) }

// Shortages returns the times for which work has waited so far.
func (s *Scheduler) Shortages() schedule.Shortages {
	s.lock()
	defer s.unlock()
	return s.core.Shortages()
}

// SpareHandshakes returns how many more callers a second the door can take.
func (s *Scheduler) SpareHandshakes() float64 {
	s.lock()
	defer s.unlock()
	return s.core.SpareHandshakes()
}

// NoteQueue takes the word that a queue stands on the way to all other bridges.
func (s *Scheduler) NoteQueue() {
	s.lock()
	defer s.unlock()
	s.core.NoteQueue()
}

// AwaitHandshake returns when there is room to dial, or ctx has ended.
func (s *Scheduler) AwaitHandshake(ctx context.Context, class schedule.Class) error {
	return s.await(ctx, schedule.Handshake(class, nil))
}

// AwaitPages returns when there is room for so many bytes of history, or ctx has ended.
func (s *Scheduler) AwaitPages(ctx context.Context, class schedule.Class, bytes int) error {
	if !s.holding.Load() {
		return nil
	}
	return s.await(ctx, schedule.Pages(class, bytes, nil))
}

func (s *Scheduler) await(ctx context.Context, job *schedule.Job) error {
	called := make(chan struct{})
	job.Run = func() { close(called) }
	s.add(job)
	s.dispatch()
	select {
	case <-called:
		return nil
	case <-ctx.Done():
		s.cancel(job)
		return ctx.Err()
	}
}

func (s *Scheduler) now() time.Duration { return time.Since(s.start) }

func (s *Scheduler) lock() time.Duration {
	s.mu.Lock()
	return s.now()
}

func (s *Scheduler) unlock() {
	if holding := s.core.Holding(); holding != s.holding.Load() {
		s.holding.Store(holding)
	}
	if due := s.core.Deadline(); due < s.armedAt {
		if now := s.now(); now < s.armedAt {
			s.armedAt = max(due, now)
			s.timer.Reset(s.armedAt - now)
		}
	}
	s.mu.Unlock()
}

// add runs no job, so it may be called under a lock. Dispatch should follow.
func (s *Scheduler) add(job *schedule.Job) {
	now := s.lock()
	defer s.unlock()
	s.core.Add(now, job)
}

func (s *Scheduler) cancel(job *schedule.Job) {
	if job == nil {
		return
	}
	s.lock()
	defer s.unlock()
	s.core.Cancel(job)
}

func (s *Scheduler) refund(job *schedule.Job) {
	s.lock()
	defer s.unlock()
	s.core.Refund(job)
}

func (s *Scheduler) watch(probe schedule.Probe, packets int) {
	now := s.lock()
	defer s.unlock()
	s.core.Watch(now, probe, packets)
}

func (s *Scheduler) watchHandshake(probe schedule.Probe) {
	now := s.lock()
	defer s.unlock()
	s.core.WatchHandshake(now, probe)
}

// dispatch runs the jobs for which there is room.
func (s *Scheduler) dispatch() {
	jobs := s.core.Take(s.lock())
	s.unlock()
	run := func(jobs []*schedule.Job) {
		for _, job := range jobs {
			job.Run()
		}
	}
	for ; len(jobs) > jobsPerGoroutine; jobs = jobs[:len(jobs)-jobsPerGoroutine] {
		go run(jobs[len(jobs)-jobsPerGoroutine:])
	}
	run(jobs)
}

func (s *Scheduler) review() {
	now := s.lock()
	// A late timer shows a process that is not being run, and a long lap one that has too much to do.
	s.core.Review(now, max(now-s.armedAt, now-s.lapAt, s.lap))
	if s.armedAt = wire.Never; s.lapAt == wire.Never {
		s.lapAt = now
		go s.timeLap()
	}
	s.busy.Store(!s.core.Spare())
	s.delay.Store(int64(s.core.Delay()))
	s.unlock()
	s.dispatch()
}

func (s *Scheduler) timeLap() {
	s.behind()
	now := s.lock()
	defer s.unlock()
	s.lap, s.lapAt = now-s.lapAt, wire.Never
}
