package admit

import (
	"container/heap"
	"math"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// queueBytes bounds a bridge's queues, and as much again is their reserve. One user may have two windows in each.
	queueBytes = 16 << 20
	lineBytes  = 2 * wire.MaxWindow
)

// ticket is a request from its arrival on. Its Send is nil once it has been answered.
type ticket struct {
	Request
	user   *user
	number uint64
	queued bool
}

// line is one user's part of the queue, in order of arrival.
type line struct {
	// tickets has some that are no longer queued, but none at its front.
	tickets     []*ticket
	queuedBytes int
	doubts      int
	// unansweredBytes counts its tickets in the log too.
	unansweredBytes int
	// rank is the logarithm of its use with its next send, as that would have been at time 0. So time does not change the order.
	rank float64
	slot int
}

// queue stands before the log, and serves first the user who would then have had the least. The send's
// own size counts, or a crowd with one picture each would pass everybody who has lately posted a line.
// So do attempts that were not saved, or a flood of invalid ones would always go first.
type queue struct {
	level
	waiting users
	bytes   int
	others  Backlog
}

type users []*user

func (h users) Len() int           { return len(h) }
func (h users) Less(i, j int) bool { return h[i].rank < h[j].rank }

func (h users) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot, h[j].slot = i, j
}

func (h *users) Push(added any) {
	u, _ := added.(*user)
	u.slot, *h = len(*h), append(*h, u)
}

func (h *users) Pop() any {
	last := len(*h) - 1
	u := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return u
}

// put reports false if the queue has no memory left for that user.
func (q *queue) put(now time.Duration, t *ticket) bool {
	u, size := t.user, t.Bytes()
	if t.Send.PastRefusing() {
		size /= 2
	}
	room := q.others.left(queueBytes, q.others.QueueBytes)
	if u.queuedBytes >= lineBytes || q.bytes >= room && float64(q.bytes) >= float64(room)*(1+q.favour(u.use.value(now)+u.wasted.value(now)+float64(u.queuedBytes+size))) {
		return false
	}
	if t.queued, u.tickets = true, append(u.tickets, t); len(u.tickets) == 1 {
		heap.Push(&q.waiting, u)
	}
	q.count(t, 1)
	q.rerank(now, u)
	return true
}

func (q *queue) count(t *ticket, sign int) {
	q.bytes, t.user.queuedBytes = q.bytes+sign*t.Bytes(), t.user.queuedBytes+sign*t.Bytes()
	if t.Send.InDoubt {
		t.user.doubts += sign
	}
}

// first returns the ticket whose turn it is and its user's standing with it, or nil.
func (q *queue) first(now time.Duration) (*ticket, float64) {
	if len(q.waiting) == 0 {
		return nil, 0
	}
	u := q.waiting[0]
	return u.tickets[0], q.nextStanding(now, u)
}

func (q *queue) nextStanding(now time.Duration, u *user) float64 {
	return q.standing(now, u, u.doubts > 0) + u.wasted.value(now) + float64(u.tickets[0].Bytes())
}

func (q *queue) remove(t *ticket) {
	u := t.user
	q.count(t, -1)
	for t.queued = false; len(u.tickets) > 0 && !u.tickets[0].queued; {
		u.tickets[0], u.tickets = nil, u.tickets[1:]
	}
	if len(u.tickets) == 0 {
		u.tickets = nil
		heap.Remove(&q.waiting, u.slot)
	}
}

// rerank follows a change of a user's use or doubts.
func (q *queue) rerank(now time.Duration, u *user) {
	if len(u.tickets) > 0 {
		u.rank = math.Log1p(q.nextStanding(now, u)) + float64(now)/float64(useLife)
		heap.Fix(&q.waiting, u.slot)
	}
}
