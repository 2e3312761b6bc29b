package bridge

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	sendQueueBytes = 8 << 20
	// A link's turn at the check is a millisecond or so, and doubtTurns of that for sends in doubt.
	turnSends  = 64
	turnBytes  = 256 << 10
	doubtTurns = 8
	// A link is believed about doubtBytes of sends in doubt, which is twice what a peer has in
	// flight, and then about doubtBytesPerSecond.
	doubtBytes          = 4 << 20
	doubtBytesPerSecond = 64 << 10
)

// sendQueue holds a link's sends until their signatures are checked. Links take turns at that, so
// one that floods waits, and is refused, before the others.
type sendQueue struct {
	// doubted go before the link's others, and are never overdue: a refusal cannot settle them.
	doubted, fresh []queuedSend
	// doubtsPaidAt is when the link's allowance for them is whole again.
	doubtsPaidAt time.Time
	// bytes includes the sends that are being dealt with, so one goroutine runs while it is above 0.
	bytes int
	tally sendTally
}

// sendTally counts the sends that have entered a queue, and those that have left it.
type sendTally struct{ entered, left atomic.Int64 }

type queuedSend struct {
	*wire.Send
	hedge   bool
	arrived time.Time
	// others is how many sends had left other links' queues when it arrived.
	others int64
	// frameBytes stay in memory with the send, whatever they are filled with.
	frameBytes int
}

func (s queuedSend) bytes() int { return max(s.HeldBytes(), s.frameBytes) }

func (q *sendQueue) full() bool { return q.bytes > sendQueueBytes }

// put reports whether the queue was idle.
func (q *sendQueue) put(send queuedSend) (idle bool) {
	if send.InDoubt = send.InDoubt && q.believe(send); send.InDoubt {
		q.doubted = append(q.doubted, send)
	} else {
		q.fresh = append(q.fresh, send)
	}
	idle, q.bytes = q.bytes == 0, q.bytes+send.bytes()
	return idle
}

func (q *sendQueue) believe(send queuedSend) bool {
	owed := max(q.doubtsPaidAt.Sub(send.arrived), 0) + time.Duration(send.bytes())*time.Second/doubtBytesPerSecond
	if owed > doubtBytes/doubtBytesPerSecond*time.Second {
		return false
	}
	q.doubtsPaidAt = send.arrived.Add(owed)
	return true
}

// takeOverdue removes the sends that are to be refused.
func (q *sendQueue) takeOverdue(overdue func(queuedSend) bool) []queuedSend {
	return cut(&q.fresh, sort.Search(len(q.fresh), func(i int) bool { return !overdue(q.fresh[i]) }))
}

// takeTurn removes the sends that are checked together.
func (q *sendQueue) takeTurn() []queuedSend {
	line, turns, sends := &q.fresh, 1, 0
	if len(q.doubted) > 0 {
		line, turns = &q.doubted, doubtTurns
	}
	for bytes := 0; sends < min(len(*line), turns*turnSends) && bytes < turns*turnBytes; sends++ {
		bytes += (*line)[sends].bytes()
	}
	return cut(line, sends)
}

// done ends the work on sends that were taken, and reports whether more wait.
func (q *sendQueue) done(taken ...[]queuedSend) (more bool) {
	for _, sends := range taken {
		for _, send := range sends {
			q.bytes -= send.bytes()
		}
	}
	return q.bytes > 0
}

func cut(line *[]queuedSend, sends int) []queuedSend {
	front := slices.Clone((*line)[:sends])
	clear((*line)[:sends])
	*line = (*line)[sends:]
	return front
}
