// Package schedule decides when a bridge writes to its peers, and when it lets callers in. It does no IO.
//
// A host can be short of packets or of processor time. A queue for either delays everything alike, and makes more work,
// since TCP and the peers take lateness for failure. So the scheduler keeps both of those queues short, and has the
// excess wait in the process instead, where what is pressing goes first and a link's writes merge (journal/scheduler.md).
package schedule

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// reviewEvery is how often the delays are measured and waiting jobs get room. calmReview is for when nothing waits.
	reviewEvery = 10 * time.Millisecond
	calmReview  = 3 * reviewEvery
	// longestStep bounds the time that one measurement counts for.
	longestStep = 250 * time.Millisecond
	// fullProcessor is a mean delay that holding handshakes back has not cured. Pushes then wait until they are due.
	fullProcessor = 2 * processorTarget
	// networkPerProcessor is how much longer a queue for the network may be before it holds handshakes back as much.
	networkPerProcessor = 5
	// holdTime is how long writes go on taking turns after the window was last full.
	holdTime = 200 * time.Millisecond
	// memory is that of the means. It is longer than the time between two rounds.
	memory = 500 * time.Millisecond
	// spareDelay is more than the burst of a round explains, and spareWait the same for a wait at the door.
	spareDelay = 200 * time.Millisecond
	spareWait  = 300 * time.Millisecond
)

// Scheduler is one host's line of writes and handshakes.
type Scheduler struct {
	queues [classes]queue
	// A class has had its share up to served, on a clock that stands at turn.
	served [classes]float64
	turn   float64
	serial uint64

	window     window
	writing    writePace
	handshakes pace
	// starved is whether the last Take left jobs that wait for the window, and crowded whether handshakes wait long.
	starved, crowded bool
	// callersWait is crowded, but leaves out upkeep.
	callersWait            bool
	reviewedAt, holdsUntil time.Duration
	// waited is the longest wait of the writes that were taken lately.
	waited                     time.Duration
	processorDelay, writeDelay time.Duration
	shortages                  Shortages
}

// Shortages are the times for which jobs have waited for each kind of room.
type Shortages struct{ Packets, Processor time.Duration }

// Shortages returns them so far.
func (s *Scheduler) Shortages() Shortages { return s.shortages }

// New returns a scheduler with some limits on handshakes.
func New(handshakes Limits) *Scheduler {
	return &Scheduler{
		window: window{rate: usualRate}, writing: writePace{threads: handshakes.Threads},
		handshakes: pace{Limits: handshakes, rate: handshakes.Usual, tokens: handshakes.Burst},
	}
}

// Holding reports whether writes must take turns. Otherwise the driver writes at once.
func (s *Scheduler) Holding() bool {
	return s.window.full() || s.reviewedAt < s.holdsUntil || s.merging()
}

// merging reports whether pushes wait until they are due. They then take a third of the room, and callers get the rest.
func (s *Scheduler) merging() bool { return s.processorFull() || s.callersWait }

func (s *Scheduler) processorFull() bool { return s.processorDelay > fullProcessor }

// Delay returns how long live writes have lately waited: here, for a processor, and on the way to the network.
func (s *Scheduler) Delay() time.Duration { return s.writeDelay }

// Spare reports whether there is room for work that no message waits for.
func (s *Scheduler) Spare() bool {
	return !s.crowded && s.writeDelay < spareDelay && !s.processorFull()
}

// NoteQueue takes the word that a queue stands on the way to all other bridges, which is therefore this host's own.
func (s *Scheduler) NoteQueue() { s.window.noteQueue(s.reviewedAt) }

// Watch takes a write that has just been made, which stands for so many packets.
func (s *Scheduler) Watch(now time.Duration, probe Probe, packets int) {
	s.wake(now)
	s.window.add(sample{probe: probe, at: now, packets: packets})
	s.handshakes.earn(packets)
}

// WatchHandshake takes a handshake that has just begun. Its probe is for the host's first answer.
func (s *Scheduler) WatchHandshake(now time.Duration, probe Probe) {
	s.wake(now)
	s.window.add(sample{probe: probe, at: now, packets: handshakePackets})
}

// Add puts a job in line.
func (s *Scheduler) Add(now time.Duration, job *Job) {
	s.wake(now)
	s.Cancel(job.replaces)
	s.serial++
	if job.addedAt, job.serial, job.replaces = now, s.serial, nil; !job.write {
		job.dueAt = now
	}
	heap.Push(&s.queues[job.class], job)
}

// wake accounts for a time without reviews.
func (s *Scheduler) wake(now time.Duration) {
	if s.Deadline() == wire.Never {
		s.handshakes.binding = false
		s.handshakes.adjust(now-s.reviewedAt, 0)
		s.reviewedAt = now
	}
}

// Cancel takes a job out of line, if it is in it.
func (s *Scheduler) Cancel(job *Job) (waited bool) {
	if waited = job != nil && job.place > 0; waited {
		heap.Remove(&s.queues[job.class], job.place-1)
	}
	return waited
}

// Refund gives back the processor time of a handshake that was taken, and then found needless.
func (s *Scheduler) Refund(job *Job) { s.handshakes.tokens += job.handshakes }

// Deadline returns when Review, and then Take, are next due.
func (s *Scheduler) Deadline() time.Duration {
	switch {
	case s.Holding() || s.crowded || slices.ContainsFunc(s.queues[:deferred], func(q queue) bool { return len(q) > 0 }):
		return s.reviewedAt + reviewEvery
	case len(s.window.samples)+len(s.queues[deferred]) > 0 || s.writeDelay > reviewEvery:
		return s.reviewedAt + calmReview
	}
	return wire.Never
}

// Review finds out how far the network has come, and takes the present delay for a processor.
func (s *Scheduler) Review(now, processorDelay time.Duration) {
	elapsed, networkDelay := min(now-s.reviewedAt, longestStep), time.Duration(0)
	s.window.review(now, s.starved)
	if s.starved {
		networkDelay = s.window.delay(now)
		s.shortages.Packets += elapsed
	} else if s.handshakes.binding || s.processorFull() {
		s.shortages.Processor += elapsed
	}
	if due := s.queues[Due]; len(due) > 0 {
		s.waited = max(s.waited, now-due[0].addedAt)
	}
	// A queue that the window cannot drain is made of what peers send, and each caller that is let in adds to that.
	s.handshakes.adjust(elapsed, max(processorDelay, networkDelay/networkPerProcessor))
	// A pause of the whole process is over once it shows, so a delay counts in full only as far as it has lasted.
	processorDelay = min(processorDelay, 2*max(fullProcessor, s.processorDelay))
	s.processorDelay = blend(s.processorDelay, processorDelay, elapsed)
	s.writing.delay = max(s.processorDelay, processorDelay)
	s.writeDelay = blend(s.writeDelay, s.waited+networkDelay+processorDelay, elapsed)
	if s.reviewedAt = now; !s.starved {
		s.waited = 0
	}
	s.waited = blend(s.waited, 0, elapsed)
	s.crowded, s.callersWait = handshakesWait(s.queues[:], now-spareWait), handshakesWait(s.queues[:Upkeep], now-spareWait)
}

// handshakesWait reports whether any has waited since before some time.
func handshakesWait(queues []queue, since time.Duration) bool {
	return slices.ContainsFunc(queues, func(q queue) bool {
		return len(q) > 0 && q[0].handshakes > 0 && q[0].addedAt < since
	})
}

// blend moves a mean towards a value that has held for some time.
func blend(mean, value, elapsed time.Duration) time.Duration {
	return value + time.Duration(float64(mean-value)*math.Exp(-float64(elapsed)/float64(memory)))
}

// Take returns the jobs for which there is room, in order.
func (s *Scheduler) Take(now time.Duration) (jobs []*Job) {
	s.handshakes.refill(now, handshakesWait(s.queues[:], now))
	s.promoteDue(now)
	s.writing.refill(now, len(s.queues[Due]))
	for q := &s.queues[Trunk]; len(*q) > 0 && (*q)[0].dueAt <= now; {
		jobs = append(jobs, q.take(0))
	}
	s.starved = false
	for class, found := s.next(); found; class, found = s.next() {
		if s.window.full() && s.window.owed <= 0 {
			s.starved, s.holdsUntil, jobs = true, now+holdTime, s.addScout(now, jobs)
			break
		}
		job := s.queues[class].take(0)
		s.charge(now, job)
		jobs = append(jobs, job)
	}
	for _, q := range s.queues {
		switch {
		case len(q) == 0 || !s.lacksProcessor(q[0]):
		case q[0].write:
			s.holdsUntil = now + holdTime
		default:
			s.handshakes.binding = true
		}
	}
	return jobs
}

func (s *Scheduler) promoteDue(now time.Duration) {
	for _, class := range []Class{Push, deferred} {
		for q := &s.queues[class]; len(*q) > 0 && (*q)[0].dueAt <= now; {
			job := q.take(0)
			if job.class = Due; class == deferred {
				// Its wait so far says nothing of the host.
				job.addedAt = now
			}
			heap.Push(&s.queues[Due], job)
		}
	}
}

// addScout takes a job from anywhere in the line, since peers that stand together there often die together.
func (s *Scheduler) addScout(now time.Duration, jobs []*Job) []*Job {
	const prime = 7919
	if !s.window.needsScout(now) {
		return jobs
	}
	s.window.scoutedAt = now
	if now-s.window.provedAt > s.window.loop()+longStall {
		if job := s.lastPinged(); job != nil {
			s.Cancel(job)
			return append(jobs, job)
		}
	}
	waiting := 0
	for _, q := range s.queues[Due:deferred] {
		waiting += len(q)
	}
	class, index := Due, int(uint64(s.window.reviews)*prime%uint64(waiting))
	for ; index >= len(s.queues[class]); class++ {
		index -= len(s.queues[class])
	}
	return append(jobs, s.queues[class].take(index))
}

// lastPinged returns the waiting write whose peer is the likeliest to be alive, or nil.
func (s *Scheduler) lastPinged() (last *Job) {
	latest := int64(0)
	for _, job := range s.queues[Due] {
		if at := job.pingedAt.Load(); at > latest {
			last, latest = job, at
		}
	}
	return last
}

// next returns the class that is furthest behind its share, of those that the processor has room for.
func (s *Scheduler) next() (next Class, found bool) {
	for class := Due; class < deferred; class++ {
		switch q := s.queues[class]; {
		case len(q) == 0, s.lacksProcessor(q[0]), class == Push && (len(s.queues[Due]) > 0 || s.merging()):
		case !found || max(s.served[class], s.turn) < max(s.served[next], s.turn):
			next, found = class, true
		}
	}
	return next, found
}

func (s *Scheduler) lacksProcessor(job *Job) bool {
	return job.write && s.writing.tokens < 1 || s.processorCost(job) > 0 && s.handshakes.tokens < 1
}

func (s *Scheduler) processorCost(job *Job) float64 {
	if job.class == History && s.processorFull() {
		return float64(job.packets) / pagePacketsPerHandshake
	}
	return job.handshakes
}

func (s *Scheduler) charge(now time.Duration, job *Job) {
	s.turn = max(s.served[job.class], s.turn)
	s.served[job.class] = s.turn + float64(job.packets)/weights[job.class]
	s.handshakes.tokens -= s.processorCost(job)
	s.window.owed -= job.packets
	if s.window.promised += job.packets; job.write {
		s.writing.tokens--
		s.waited = max(s.waited, now-job.addedAt)
	}
}
