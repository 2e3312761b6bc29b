package schedule

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// pushPatience is how long a push waits before it is due.
	pushPatience = 800 * time.Millisecond
	// quietTime is the silence after which any write is due. A peer that hears nothing pings, and then dials.
	quietTime = wire.BeatEvery - 300*time.Millisecond
	// heldBytes fill their packets, so they gain nothing by waiting. This also bounds the memory that waits.
	heldBytes = 32 << 10
	// sampleEvery is how many packets one sample stands for, while nothing is overdue.
	sampleEvery = 16
	// checkEvery is how often a busy link's round trip is looked up.
	checkEvery = 2 * time.Second
	// A link's pushes are gapFactor times as far apart as its own queue is longer than ackDelay.
	gapFactor = 8
)

// Flow decides how pressing one link's next write is. It belongs to the link, so it needs no shared lock.
type Flow struct {
	// bytes are queued, and class is the most pressing of their frames.
	bytes int
	class Class
	// beats is whether a heartbeat is among them, and asked whether the peer waits for an answer.
	beats, asked bool
	// relays is whether the peer has had children in a channel that it gets from the bridge.
	relays bool
	// unsampled counts the packets since the last sample.
	unsampled int
	// job is the link's last, and lined its class until it is called.
	job   *Job
	lined Class

	wroteAt, checkedAt, gap time.Duration
}

// NewFlow returns the flow of a link. Links with different numbers are sampled at different writes.
func NewFlow(number uint64) Flow { return Flow{unsampled: int(number % sampleEvery)} }

// Heard takes a frame from the peer.
func (f *Flow) Heard(frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Pull, *wire.Frame_Join, *wire.Frame_Promote:
		f.asked = true
	case *wire.Frame_Standing:
		f.relays = f.relays || kind.Standing.Eager && kind.Standing.Room > 0 && kind.Standing.Room < wire.FanOut
		f.relays = f.relays && !kind.Standing.Resting
	}
}

// Queued takes a frame of so many bytes for the next write.
func (f *Flow) Queued(frame *wire.Frame, bytes int) {
	class := classOf(frame)
	switch {
	case f.bytes+bytes >= heldBytes:
		class = Immediate
	case class == Push && f.relays:
		class = Due
	case class == Push && f.asked:
		class = Answer
	}
	if f.bytes == 0 || class < f.class {
		f.class = class
	}
	f.bytes, f.beats = f.bytes+bytes, f.beats || frame.GetBeat() != nil
}

// WantsRoundTrip reports whether SetRoundTrip should come before Class.
func (f *Flow) WantsRoundTrip(now time.Duration) bool {
	return f.class == Push && now-f.wroteAt < quietTime && now-f.checkedAt >= checkEvery
}

// SetRoundTrip spaces out the pushes of a link that has a queue of its own.
func (f *Flow) SetRoundTrip(now time.Duration, trip RoundTrip) {
	f.checkedAt, f.gap = now, min(gapFactor*max(trip.Mean-trip.Least-ackDelay, 0), quietTime)
}

// Class returns the class of what is queued. Holding is the scheduler's.
func (f *Flow) Class(now time.Duration, holding bool) Class {
	switch {
	case f.class == Push && !f.beats && now < f.wroteAt+f.gap:
		return Deferred
	case !holding:
		return Immediate
	case now-f.wroteAt >= quietTime:
		return min(f.class, Due)
	}
	return f.class
}

// NeedsJob reports whether a write of some class must wait, and is not yet in line as one that pressing.
func (f *Flow) NeedsJob(class Class) bool {
	return class != Immediate && (f.lined == Immediate || class < f.lined)
}

// Called notes that the link's job has left the line.
func (f *Flow) Called() { f.lined = Immediate }

// Job returns the job of writing what is queued, which replaces the link's last.
func (f *Flow) Job(now time.Duration, class Class, run func()) *Job {
	job := &Job{Run: run, class: class, packets: float64(packetsOf(f.bytes)), replaces: f.job}
	f.job, f.lined = job, class
	if class == Push {
		job.dueAt = min(now+pushPatience, f.wroteAt+quietTime)
	}
	if class == Deferred {
		job.dueAt = f.wroteAt + f.gap
	}
	return job
}

// Wrote notes that all that was queued has been written. If the write is to be a sample, it returns the packets that it stands for.
// It also returns the link's job, if it has one, to be cancelled.
func (f *Flow) Wrote(now time.Duration) (packets int, overtaken *Job) {
	overtaken, f.job, f.lined = f.job, nil, Immediate
	f.unsampled += packetsOf(f.bytes)
	f.wroteAt, f.bytes, f.beats, f.asked = now, 0, false, false
	packets = f.unsampled - f.unsampled%sampleEvery
	f.unsampled -= packets
	return packets, overtaken
}
