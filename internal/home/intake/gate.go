package intake

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A send's work is its bytes and sendWork.
	sendWork = 16 << 10
	// A light link has at most one small send in lightGap, besides a burst of lightBurst. People's links are light.
	lightGap, lightBurst = 2 * time.Second, 4
	// A gate lets leastOpen wait in any case, and burstOpen until that has been passed for burstTime. By then it knows the rate of far leaders' answers.
	leastOpen, burstOpen = 96 * sendWork, 512 * sendWork
	burstTime            = 3 * time.Second
	// In a flood, what waits is what is answered in floodWait.
	floodWait = 600 * time.Millisecond
	// The rate of answers is the best of the last few seconds, so that a stall is no flood.
	ratedSeconds = 5
)

// WorkOf returns roughly what a send of some bytes costs the bridges that save it.
func WorkOf(bytes int) int { return sendWork + bytes }

// Use tells a light link from a busy one.
type Use struct {
	// paidAt is when its work so far would be done at a light link's pace.
	paidAt time.Duration
}

// Add counts a send, and reports whether the link was busy before it.
func (u *Use) Add(now time.Duration, send *wire.Send) (busy bool) {
	busy = u.paidAt-now >= lightBurst*lightGap
	u.paidAt = min(max(u.paidAt, now)+lightGap*time.Duration(WorkOf(send.HeldBytes()))/sendWork, now+2*lightBurst*lightGap)
	return busy
}

// Gate bounds the work that a crowd of busy links has waiting at another bridge, over all its shards. Each shard bounds
// only its own queue, and a sender only what follows its first flight to each (journal/send-gate.md).
//
// It closes only in a flood, when much more is offered than has lately been answered. So the usual load waits out
// a stalled disk or an election. A few busy senders slow down by themselves, and are not refused either.
type Gate struct {
	offered, answered seconds
	// roomyAt is when no more than leastOpen last waited.
	roomyAt time.Duration
	// promptAt is when a busy link last found no more waiting than is answered in a second.
	promptAt time.Duration
	// recent has the last busy links to offer work, each once, and when each took its place.
	recent [leastWitnesses]offerer
	next   int
}

type offerer struct {
	route uint64
	at    time.Duration
}

// seconds counts work in each of the last few.
type seconds struct {
	work [ratedSeconds]int
	last time.Duration
}

func (s *seconds) add(now time.Duration, work int) {
	if passed := int(min(now/time.Second-s.last, ratedSeconds)); passed > 0 {
		copy(s.work[passed:], s.work[:])
		clear(s.work[:passed])
		s.last = now / time.Second
	}
	s.work[0] += work
}

// Answered counts work that waits no longer.
func (g *Gate) Answered(now time.Duration, work int) { g.answered.add(now, work) }

// Admits counts an attempt, and reports whether it may join so much open work.
func (g *Gate) Admits(now time.Duration, send *wire.Send, busy bool, open int) bool {
	if open <= leastOpen {
		g.roomyAt, g.promptAt = now, now
	}
	if !send.InDoubt {
		g.offered.add(now, WorkOf(send.HeldBytes()))
	}
	if !busy || send.PastRefusing() {
		return true
	}
	if !slices.ContainsFunc(g.recent[:], func(o offerer) bool { return o.route == send.Route && now-o.at < time.Second }) {
		g.recent[g.next], g.next = offerer{send.Route, now}, (g.next+1)%len(g.recent)
	}
	if oldest := g.recent[g.next]; oldest.route == 0 || now-oldest.at >= time.Second {
		return true
	}
	g.answered.add(now, 0)
	g.offered.add(now, 0)
	rate, least := slices.Max(g.answered.work[:]), leastOpen
	if now-g.roomyAt < burstTime {
		least = burstOpen
	}
	flood := 2*max(g.offered.work[0], g.offered.work[1]) > 3*rate
	if open <= rate {
		g.promptAt = now
	}
	// Senders that wait for their answers offer no more than is answered, however long the queue.
	stands := now-g.promptAt >= time.Second && 2*g.answered.work[1] >= rate && g.answered.work[0] > 0
	return !flood && !stands || open < max(least, int(float64(rate)*floodWait.Seconds()))
}
