package schedule

import (
	"math"
	"time"
)

// A web caller may be a newcomer, or have lost its bridge, and cannot say so. So a crowd of them is spread only if
// senders have come with it, and no seat has just been lost (journal/senders-port.md).
const (
	// webSendersTime also covers the heartbeats that bring watchers the senders' posts.
	webSendersTime = 2500 * time.Millisecond
	// manySenders within about a memory show a return.
	manySenders = 8
	// failoverTime is how long a lost seat's phones may go on calling.
	failoverTime = 10 * time.Second
	// dialsPerPhone is about how many lines a phone waits in by then.
	dialsPerPhone = 2
)

// webSpread paces the line of web callers.
type webSpread struct {
	spread
	// senders counted the urgent callers at sendersAt, with the older ones fading.
	senders                  float64
	sendersAt, failoverUntil time.Duration
}

func (w *webSpread) recentSenders(now time.Duration) float64 {
	return w.senders * math.Exp(-float64(now-w.sendersAt)/float64(memory))
}

func (w *webSpread) noteSender(now time.Duration) {
	w.senders, w.sendersAt = w.recentSenders(now)+1, now
}

func (w *webSpread) watch(now time.Duration, line int) {
	switch {
	case line == 0 || now < w.failoverUntil:
		w.spread.watch(now, 0)
	case w.recentSenders(now) >= manySenders:
		w.spread.watch(now, line)
	}
}

// NoteLostSeat takes the word that another seat's members are about to call.
func (s *Scheduler) NoteLostSeat(now time.Duration) { s.web.failoverUntil = now + failoverTime }
