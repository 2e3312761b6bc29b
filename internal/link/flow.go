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
	// visible is whether the kernel tells of the link's acknowledgments.
	visible bool
	// written is at least the bytes that the socket has been given.
	written atomic.Int64
}

// Schedule has the link's writes wait for a scheduler's room from now on. It is for the goroutine that reads.
func (l *Link) Schedule(scheduler *Scheduler) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flow = &flow{Flow: schedule.NewFlow(rand.Uint64()), scheduler: scheduler, visible: pathOf(l.socket).Least > 0}
}

// ScheduleAsTrunk is Schedule for a link to another bridge.
func (l *Link) ScheduleAsTrunk(scheduler *Scheduler) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flow = &flow{Flow: schedule.NewTrunk(), scheduler: scheduler}
}

// Flush writes the queued frames, in the caller's goroutine as far as the kernel takes them. If the link's
// scheduler has no room, it returns at once, and the frames leave later with those that follow them.
func (l *Link) Flush() {
	l.mu.Lock()
	l.flushOwed = false
	if f := l.flow; f != nil && l.queued != nil && !l.gathering() {
		if waits := l.lineUp(); waits {
			l.mu.Unlock()
			f.scheduler.dispatch()
			return
		}
	}
	defer l.mu.Unlock()
	l.writeQueued()
}

// lineUp puts the link in line if its write must wait. It needs the lock.
func (l *Link) lineUp() (waits bool) {
	f, s := l.flow, l.flow.scheduler
	now := s.now()
	if f.WantsPath(now) {
		f.SetPath(now, pathOf(l.socket))
	}
	job, waits := f.Plan(now, s.holding.Load(), s.Delay())
	if job != nil {
		job.Run = func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			f.Called(job)
			l.writeQueued()
		}
		s.add(job)
	}
	return waits
}

// noteWrite comes just before a write of all that is queued. It needs the lock. The function that it returns, if any, comes after.
func (l *Link) noteWrite(bytes int) (sample func()) {
	f := l.flow
	if f == nil {
		return nil
	}
	s, through := f.scheduler, f.written.Add(int64(bytes+wrappingBytes+bytes/wrappingShare))
	packets, overtaken := f.Wrote(s.now(), s.holding.Load())
	if s.cancel(overtaken); packets == 0 || !f.visible {
		return nil
	}
	probe := l.probe(through)
	return func() { s.watch(probe, packets) }
}

// probe is for the write that has brought the link to so many bytes.
func (l *Link) probe(through int64) schedule.Probe {
	f := l.flow
	return func() (bool, schedule.Path) {
		unacknowledged := l.socket.backlog() + inKernel(l.socket)
		acknowledged := int64(unacknowledged) <= f.written.Load()-through
		if !acknowledged && readerIsFull(l.socket) {
			// The write waits for its reader, and not for the host.
			return false, schedule.Path{}
		}
		return acknowledged, pathOf(l.socket)
	}
}

// noteRead is for the goroutine that reads.
func (l *Link) noteRead(frame *wire.Frame) {
	if l.flow != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.flow.Heard(frame)
	}
}
