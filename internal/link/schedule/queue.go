package schedule

import (
	"cmp"
	"container/heap"
	"sync/atomic"
	"time"
)

const (
	// packetBytes of a write count as one more packet. Hosts pay far more for packets than for bytes.
	packetBytes = 8 << 10
	// handshakePackets are what a bridge sends for a handshake and to acknowledge the Hello and joins that follow it.
	handshakePackets = 6
	// pagePacketsPerHandshake of history take as much processor time as a handshake.
	pagePacketsPerHandshake = 40
)

// Job is a write or a handshake that waits for room.
type Job struct {
	// Run is for the driver, which calls it once Take has returned the job.
	Run func()

	class Class
	// A job takes so many packets, and the processor time of so many handshakes.
	packets    int
	handshakes float64
	// write is set for a link's queued frames, which become Due at dueAt. Any other job is due when it is added.
	write          bool
	addedAt, dueAt time.Duration
	// pingedAt is when a write was given the answer to a ping, or 0. Its link sets that while it is in line.
	pingedAt atomic.Int64
	// headStart moves it up the line once it is Due.
	headStart time.Duration
	serial    uint64
	// replaces leaves the line when this job joins it.
	replaces *Job
	// place is one more than its index in its queue, and 0 in none.
	place int
}

// Handshake returns the job of letting in a caller, or of dialling.
func Handshake(class Class, run func()) *Job {
	job := &Job{Run: run, class: class, packets: handshakePackets, handshakes: 1}
	// One who returns also fetches what it has missed, and that cost shows only some round trips later. A web caller may be one.
	if class == Returning {
		job.handshakes = 3
	}
	if class == Web {
		job.handshakes = 2
	}
	return job
}

// Pages returns the job of writing so many bytes of history.
func Pages(class Class, bytes int, run func()) *Job {
	return &Job{Run: run, class: class, packets: packetsOf(bytes)}
}

func (j *Job) rank() time.Duration {
	if j.class == Due {
		return j.dueAt - j.headStart
	}
	return j.dueAt
}

func packetsOf(bytes int) int { return 1 + bytes/packetBytes }

// queue is a heap of one class's jobs, the earliest due first.
type queue []*Job

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.serial, b.serial)) < 0
}

func (q *queue) Swap(i, j int) {
	jobs := *q
	jobs[i], jobs[j] = jobs[j], jobs[i]
	jobs[i].place, jobs[j].place = i+1, j+1
}

func (q *queue) Push(item any) {
	job, _ := item.(*Job)
	*q = append(*q, job)
	job.place = len(*q)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	job := (*q)[last]
	(*q)[last], job.place = nil, 0
	*q = (*q)[:last]
	return job
}

func (q *queue) take(index int) *Job {
	job, _ := heap.Remove(q, index).(*Job)
	return job
}
