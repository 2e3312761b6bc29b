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
	// reviewEvery is how often the delays are measured and waiting jobs get room. calmReview is for when nothing is late.
	reviewEvery = 10 * time.Millisecond
	calmReview  = 4 * reviewEvery
	// longestStep bounds what one measurement counts for, and the room that builds up while the driver cannot run.
	longestStep = 250 * time.Millisecond
	// networkTarget and processorTarget are the queues that keep a host busy, and delay a save by little.
	networkTarget   = 50 * time.Millisecond
	processorTarget = 40 * time.Millisecond
	// fullNetwork is the queue at which writes begin to be paced.
	fullNetwork = 2 * networkTarget
	// fullProcessor is a mean delay that holding handshakes back has not cured. Writes then wait too.
	fullProcessor = 2 * processorTarget
	// holdTime is how long writes go on being paced after the network's queue was last too long.
	holdTime = 3 * time.Second
	// memory is that of the means. It is longer than the time between two rounds.
	memory = 500 * time.Millisecond
	// spareDelay is more than the burst of a round explains, and spareWait the same for a wait at the door.
	spareDelay = 200 * time.Millisecond
	spareWait  = 300 * time.Millisecond
)

var packetLimits = Limits{Least: 200, Usual: math.MaxFloat32, Most: math.MaxFloat32, Burst: 32}

// ForThreads returns the limits on handshakes for a bridge with so many threads. The pace finds out what those really get.
func ForThreads(threads int) Limits {
	return Limits{Least: 50, Usual: 400 * float64(threads), Most: 10_000 * float64(threads), Burst: 32}
}

// Scheduler is one host's line of writes and handshakes.
type Scheduler struct {
	queues [classes]queue
	// A class has had its share up to served, on a clock that stands at turn.
	served [classes]float64
	turn   float64
	serial uint64

	flight              flight
	samplesWanted       int
	packets, handshakes pace
	// Packets are paced until pacedUntil.
	pacedUntil, reviewedAt, refilledAt time.Duration
	// starved is whether the last Take left jobs that wait for packets.
	starved bool
	// crowded is whether handshakes have to wait.
	crowded bool

	// sent counts the packets since the last review, and waited is the longest that a write taken since then had waited.
	sent   float64
	waited time.Duration
	// sendRate is in packets a second, and the others are durations.
	sendRate, processorDelay, writeDelay mean
}

// New returns a scheduler with some limits on handshakes.
func New(handshakes Limits) *Scheduler {
	return &Scheduler{
		packets:    pace{Limits: packetLimits, target: networkTarget, rate: packetLimits.Usual},
		handshakes: pace{Limits: handshakes, target: processorTarget, rate: handshakes.Usual, tokens: handshakes.Burst},
	}
}

// Holding reports whether writes must wait for room. Otherwise the driver writes at once.
func (s *Scheduler) Holding() bool { return s.pacing() || s.processorFull() }

func (s *Scheduler) pacing() bool { return s.reviewedAt < s.pacedUntil }

func (s *Scheduler) processorFull() bool { return time.Duration(s.processorDelay) > fullProcessor }

// Delay returns how long live writes have lately waited: here, for a processor, and on the way to the network.
func (s *Scheduler) Delay() time.Duration { return time.Duration(s.writeDelay) }

// Spare reports whether there is room for work that no message waits for.
func (s *Scheduler) Spare() bool { return !s.crowded && s.Delay() < spareDelay && !s.processorFull() }

// SamplesWanted returns how many writes before the next review should be samples, beside those that their flows choose.
func (s *Scheduler) SamplesWanted() int { return s.samplesWanted }

// Watch takes a write that has just been made, which stands for so many packets.
func (s *Scheduler) Watch(now time.Duration, sample Sample, packets int) {
	s.wake(now)
	sample.at, s.samplesWanted = now, max(s.samplesWanted-1, 0)
	s.flight.samples, s.sent = append(s.flight.samples, sample), s.sent+float64(packets)
}

// Add puts a job in line.
func (s *Scheduler) Add(now time.Duration, job *Job) {
	s.wake(now)
	s.Cancel(job.replaces)
	job.replaces = nil
	s.serial++
	job.addedAt, job.dueAt, job.serial = now, max(job.dueAt, now), s.serial
	heap.Push(&s.queues[job.class], job)
}

// wake accounts for a time without reviews.
func (s *Scheduler) wake(now time.Duration) {
	if s.Deadline() == wire.Never {
		s.handshakes.binding = false
		s.handshakes.adjust(now-s.reviewedAt, 0)
		s.sendRate.add(0, now-s.reviewedAt, memory)
		s.reviewedAt = now
	}
}

// Cancel takes a job out of line, if it is in it.
func (s *Scheduler) Cancel(job *Job) {
	if job != nil && job.place > 0 {
		heap.Remove(&s.queues[job.class], job.place-1)
	}
}

// Deadline returns when Review, and then Take, are next due.
func (s *Scheduler) Deadline() time.Duration {
	for _, q := range s.queues[:Deferred] {
		if len(q) > 0 {
			return s.reviewedAt + reviewEvery
		}
	}
	switch {
	case s.flight.doubtful || s.Holding() || s.crowded:
		return s.reviewedAt + reviewEvery
	case len(s.flight.samples)+len(s.queues[Deferred]) > 0 || s.Delay() > reviewEvery:
		return s.reviewedAt + calmReview
	}
	return wire.Never
}

// Review measures the network's queue, takes the present delay for a processor, and sets the paces by them.
func (s *Scheduler) Review(now, processorDelay time.Duration) {
	since := max(now-s.reviewedAt, 1)
	elapsed, networkDelay := min(since, longestStep), s.flight.delay(now)
	s.sendRate.add(s.sent/since.Seconds(), since, memory)
	if networkDelay > networkTarget && s.pacing() || networkDelay > fullNetwork && s.flight.stuck(now) {
		s.packets.rate, s.pacedUntil = min(s.packets.rate, 2*float64(s.sendRate)), now+holdTime
	} else if s.starved {
		s.pacedUntil = max(s.pacedUntil, now+reviewEvery)
	}
	if s.reviewedAt = now; s.pacing() {
		s.packets.lag = s.flight.roundTrip
		s.packets.adjust(elapsed, networkDelay)
	} else {
		s.packets.rate = s.packets.Usual
	}
	s.handshakes.adjust(elapsed, processorDelay)
	// A pause of the whole process is over once it shows, so it counts as no more than a long queue.
	processorDelay = min(processorDelay, 2*fullProcessor)
	s.processorDelay.add(float64(processorDelay), elapsed, memory)
	s.writeDelay.add(float64(min(s.waited, pushPatience)+networkDelay+processorDelay), elapsed, memory)
	s.sent, s.waited, s.samplesWanted = 0, 0, 0
	if s.flight.doubtful || s.pacing() {
		s.samplesWanted = quorum
	}
	s.crowded = slices.ContainsFunc(s.queues[Failover:Deferred], func(q queue) bool {
		return len(q) > 0 && q[0].handshakes > 0 && now-q[0].addedAt > spareWait
	})
}

// Take returns the jobs for which there is room, in order.
func (s *Scheduler) Take(now time.Duration) (jobs []*Job) {
	s.refill(now)
	for _, class := range []Class{Push, Deferred} {
		for q := &s.queues[class]; len(*q) > 0 && (*q)[0].dueAt <= now; {
			job := q.takeFirst()
			if job.class = Due; class == Deferred {
				// Its wait so far says nothing of the host.
				job.addedAt = now
			}
			heap.Push(&s.queues[Due], job)
		}
	}
	for class, found := s.next(); found; class, found = s.next() {
		if s.pacing() && s.packets.tokens <= 0 {
			s.packets.binding, s.starved = true, true
			break
		}
		job := s.queues[class].takeFirst()
		s.charge(now, job)
		jobs = append(jobs, job)
	}
	for _, q := range s.queues {
		s.handshakes.binding = s.handshakes.binding || len(q) > 0 && s.lacksProcessor(q[0])
	}
	return jobs
}

func (s *Scheduler) refill(now time.Duration) {
	elapsed, kept := now-s.refilledAt, burstTime
	if s.starved {
		// Or else a driver that waits for a processor would write less the longer it waits, and its bridge would fall silent.
		kept = min(max(elapsed, kept), longestStep)
	}
	s.packets.refill(elapsed, kept)
	s.handshakes.refill(elapsed, burstTime)
	s.refilledAt, s.starved = now, false
}

// next returns the class that is furthest behind its share, of those that the processor has room for.
func (s *Scheduler) next() (next Class, found bool) {
	for class := Due; class < Deferred; class++ {
		switch q := s.queues[class]; {
		case len(q) == 0, s.lacksProcessor(q[0]), class == Push && s.processorFull():
		case !found || max(s.served[class], s.turn) < max(s.served[next], s.turn):
			next, found = class, true
		}
	}
	return next, found
}

func (s *Scheduler) lacksProcessor(job *Job) bool {
	return s.processorCost(job) > 0 && s.handshakes.tokens < 1
}

func (s *Scheduler) processorCost(job *Job) float64 {
	if job.class == History && s.processorFull() {
		return job.packets / (4 * handshakePackets)
	}
	return job.handshakes
}

func (s *Scheduler) charge(now time.Duration, job *Job) {
	s.turn = max(s.served[job.class], s.turn)
	s.served[job.class] = s.turn + job.packets/weights[job.class]
	s.handshakes.tokens -= s.processorCost(job)
	if s.pacing() {
		s.packets.tokens -= job.packets
	}
	if job.handshakes > 0 {
		s.sent += job.packets
	} else if job.class <= Push {
		s.waited = max(s.waited, now-job.addedAt)
	}
}
