package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// mostSilent is how many homes in a row may be silent before that is taken for a queue which they share.
const mostSilent = 4

// crowd is what the homes share of the bridges. A home's pace holds back only what follows its first flight, so a peer
// that spreads its sends over many homes would never be held. Once one home after another proves to be crowded,
// the next is expected to be, and only so many may be opening: waiting for the answer to a first flight.
type crowd struct {
	// mostOpening counts until crowdedUntil.
	mostOpening  int
	crowdedUntil time.Duration
	// suspectUntil is set if the last home to open was crowded.
	suspectUntil time.Duration
	// promptAt is when the last attempt was made of which there was prompt word, and openedAt the last first flight.
	promptAt, openedAt time.Duration
	waiting            []*home
}

// phase is how far a home has come since it last had no sends.
type phase int

const (
	unopened phase = iota
	opening
	opened
)

func (c *crowd) crowded(now time.Duration) bool { return now < c.crowdedUntil }

// noteOpening takes an attempt. A home that is known to be crowded says nothing of the others, and so holds none up.
func (h *home) noteOpening(now time.Duration) {
	switch {
	case h.phase != unopened:
	case now < h.grantedUntil:
		h.phase = opened
	default:
		h.phase, h.firstFlightAt, h.openedAt = opening, now, now
	}
}

// noteOpened takes a word. A late one shows a crowd only if it has a window, since a fault makes words late too.
func (h *home) noteOpened(now time.Duration, made *attempt, ack *wire.Ack) {
	late := now-made.at-h.pathTime(now, made.allAhead) > promptTime
	if !late {
		h.promptAt = max(h.promptAt, made.at)
	}
	if h.phase != opening || ack.Held || ack.Problem.GetCode() == wire.Code_CODE_UNKNOWN {
		return
	}
	switch h.phase = opened; {
	case leaderless(ack.Problem):
	case ack.Window > 0 && (late || ack.Problem != nil):
		if now < h.suspectUntil || h.crowded(now) || h.jammedAt(now) {
			h.mostOpening, h.crowdedUntil = 1, now+paceMemory
		}
		h.suspectUntil = now + paceMemory
	case !late:
		h.mostOpening, h.suspectUntil = h.mostOpening+1, 0
	case h.crowded(now):
		h.mostOpening, h.crowdedUntil = max(h.mostOpening/2, 1), now+paceMemory
	}
}

// waitsToOpen reports whether a home's first flight must wait for the answers to others'.
func (h *home) waitsToOpen(now time.Duration) bool {
	if h.phase != unopened {
		return false
	}
	if !h.crowded(now) {
		// Now and then one goes all the same, so that stalled homes shut out no other.
		return now < h.openedAt+lineTime && h.jammedAt(h.busySince)
	}
	others := 0
	for _, other := range h.busy.Values() {
		if other.phase == opening {
			others++
		}
	}
	return others >= h.mostOpening
}

// openWaiting makes the first flights that no longer need to wait.
func (o *Outbox) openWaiting(now time.Duration) {
	for len(o.waiting) > 0 {
		h := o.waiting[0]
		if h.lanes.Len() > 0 && h.waitsToOpen(now) {
			return
		}
		o.waiting = o.waiting[1:]
		h.fill(now)
	}
}

// mayOpen reports whether a home need not wait to open. If it must, it is in line for that.
func (h *home) mayOpen(now time.Duration) bool {
	waits := h.waitsToOpen(now)
	if waits && !slices.Contains(h.waiting, h) {
		h.waiting = append(h.waiting, h)
	}
	return !waits
}

// jammedAt reports whether all of the last few homes to open had fallen silent by some time, and still are.
func (o *Outbox) jammedAt(at time.Duration) bool {
	silent := 0
	for _, h := range o.busy.Values() {
		if h.phase == opening && h.firstFlightAt >= o.promptAt && h.stall != nil && h.stall.since <= at {
			silent++
		}
	}
	return silent >= mostSilent
}

// opensTooLate reports whether a send has waited too long for its home to open, and can still be refused.
func (h *home) opensTooLate(now time.Duration, send *Send) bool {
	return now >= send.addedAt+lineTime && len(send.open) == 0 && h.crowded(now) && h.waitsToOpen(now)
}
