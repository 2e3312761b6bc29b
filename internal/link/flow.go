package link

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A write grows on its way to the socket by less than wrappingBytes, and one byte in wrappingShare.
const wrappingBytes, wrappingShare = 40, 128

// flow ties a link to a scheduler. The link's lock guards it.
type flow struct {
	schedule.Flow
	scheduler *Scheduler
	// written is at least the bytes that the socket has been given.
	written atomic.Int64
}

// Schedule has the link's writes wait for a scheduler's room from now on. It is for the goroutine that reads.
func (l *Link) Schedule(scheduler *Scheduler) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flow = &flow{Flow: schedule.NewFlow(rand.Uint64()), scheduler: scheduler}
}

// Flush writes the queued frames, in the caller's goroutine as far as the kernel takes them. If the link's
// scheduler has no room, it returns at once, and the frames leave later with those that follow them.
func (l *Link) Flush() {
	l.mu.Lock()
	l.flushOwed = false
	f, class := l.flow, schedule.Immediate
	if f != nil && l.queued != nil && !l.gathering() {
		class = l.plan()
	}
	if class == schedule.Immediate {
		defer l.mu.Unlock()
		l.writeQueued()
		return
	}
	l.mu.Unlock()
	f.scheduler.dispatch()
}

// plan puts the link in line, unless the class that it returns is Immediate. It needs the lock.
func (l *Link) plan() schedule.Class {
	f, s := l.flow, l.flow.scheduler
	now := s.now()
	if f.WantsRoundTrip(now) {
		f.SetRoundTrip(now, roundTrip(l.socket.plain))
	}
	class := f.Class(now, s.holding.Load())
	if f.NeedsJob(class) {
		s.add(f.Job(now, class, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			f.Called()
			l.writeQueued()
		}))
	}
	return class
}

// noteWrite comes just before a write of all that is queued. It needs the lock. The function that it returns, if any, comes after.
func (l *Link) noteWrite(bytes int) (sample func()) {
	f := l.flow
	if f == nil {
		return nil
	}
	s, through := f.scheduler, f.written.Add(int64(bytes+wrappingBytes+bytes/wrappingShare))
	packets, overtaken := f.Wrote(s.now())
	if s.cancel(overtaken); packets == 0 && s.samplesWanted.Load() == 0 {
		return nil
	}
	probe := func() (bool, schedule.RoundTrip) {
		unacknowledged := l.socket.backlog() + inKernel(l.socket.plain)
		return int64(unacknowledged) <= f.written.Load()-through, roundTrip(l.socket.plain)
	}
	return func() { s.watch(schedule.Sample{Flow: &f.Flow, Probe: probe}, packets) }
}

// noteRead is for the goroutine that reads.
func (l *Link) noteRead(frame *wire.Frame) {
	if l.flow != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.flow.Heard(frame)
	}
}
