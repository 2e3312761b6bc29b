package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// allFlightBytes keeps the attempts to all homes inside a link's queue.
	allFlightBytes = 2 * wire.MaxWindow
	// allScoutBytes leaves the most of that to the homes that answer.
	allScoutBytes = allFlightBytes / 4
	// leastRoom is for a link whose pace is not known yet. Only a bridge's word of a slow upload makes it less.
	leastRoom = 160 << 10
	// queueTime is how long the room lets an attempt wait for the link.
	queueTime = time.Second
	// A bridge's words of a slow upload pause while the link's buffer fills, since their acknowledgments wait in it.
	longestPause = 4 * time.Second
)

// room is what the homes share of the links. Each may have a few posts in flight. For more they take turns.
type room struct {
	allFlying int
	// fitting is what the link carries in queueTime, by the words up to that of attempt timed.
	fitting int
	timed   uint64
	line    []*home
	// called is the home whose turn it is.
	called *home
	// passed is the last large attempt of which there was word, at passedAt. Later ones may have been queued behind it.
	passed   uint64
	passedAt time.Duration
	// lastLarge is the last large attempt that was made.
	lastLarge struct {
		number   uint64
		at       time.Duration
		allAhead int
	}
}

// taken is what is in flight or, if that is more, what the link has yet to send. Attempts that are given up stay there.
func (o *Outbox) taken() int {
	primary, standby := o.uplink.Links()
	if !o.uplink.Answering() {
		primary = standby
	}
	return max(o.allFlying, o.Backlog(primary))
}

func (r *room) size() int { return min(max(r.fitting, leastRoom), allFlightBytes) }

// uploadingUntil returns until when a slow upload counts as going on: past a bridge's last word of it, if its rate says so.
func (o *Outbox) uploadingUntil() time.Duration {
	until, last := o.uplink.UploadingUntil(), o.lastLarge
	if last.number <= o.passed || last.at >= until {
		return until
	}
	return max(until, min(last.at+o.uplink.UploadTime(until, last.allAhead)+queueTime, until+longestPause))
}

// slowUpload returns how long bytes take while a bridge tells of a slow upload, and else zero. An older word may be of a mere hitch.
func (o *Outbox) slowUpload(now time.Duration, bytes int) time.Duration {
	if now >= o.uploadingUntil() {
		return 0
	}
	return o.uplink.UploadTime(now, bytes)
}

// fits reports whether there is room for a home. While no other waits and the link is not slow, its own pace bounds what it has in flight.
// The scouts of stalled homes have mostly crossed the link, and have a bound of their own.
func (h *home) fits(now time.Duration, alone bool) bool {
	taken, scouting := h.taken(), h.scouting()
	own := 0
	if alone && h.stall == nil {
		own = h.flying
	}
	if h.stall != nil && scouting >= allScoutBytes {
		return false
	}
	return taken < allFlightBytes && taken-scouting-own < h.size() && h.slowUpload(now, taken) < queueTime
}

// takeRoom reports whether a send may go now. If not, the home is in line.
func (h *home) takeRoom(now time.Duration, send *Send) bool {
	switch {
	case h.flying+send.bytes() <= leastFlightBytes || len(h.line) == 0 && h.fits(now, true):
		return true
	case h.called == h:
		h.called = nil
		return true
	case !h.inLine:
		h.inLine, h.line = true, append(h.line, h)
	}
	return false
}

// callLine gives out the room that is free. It is due after anything that can free some, or put a home in line.
func (o *Outbox) callLine(now time.Duration) {
	for i := 0; i < len(o.line); {
		h := o.line[i]
		if !h.fits(now, len(o.line) == 1) {
			if h.stall == nil {
				return
			}
			i++
			continue
		}
		o.line, o.called, h.inLine = slices.Delete(o.line, i, i+1), h, false
		h.fill(now)
		o.called = nil
	}
}

// scouting returns the bytes in flight to the homes that are stalled.
func (o *Outbox) scouting() (bytes int) {
	for _, h := range o.busy.Values() {
		if h.stall != nil {
			bytes += h.flying
		}
	}
	return bytes
}

// notePassed takes a word about an attempt, which shows that it has crossed the link.
func (o *Outbox) notePassed(now time.Duration, made *attempt) {
	if made.send.bytes() > leastFlightBytes && made.number > o.passed {
		o.passed, o.passedAt = made.number, now
	}
	if made.number <= o.timed {
		return
	}
	waited := max(now-made.at-ackRoundTrips*o.uplink.RTT(), queueTime/4)
	fitting := int(int64(made.allAhead) * queueTime.Milliseconds() / waited.Milliseconds())
	if o.timed = made.number; waited > queueTime {
		o.fitting = min(o.fitting, fitting)
	} else {
		o.fitting = max(o.fitting, fitting)
	}
}

// noteSilence widens the room by what a home that falls silent has in flight. A bridge would have told of a slow upload.
func (h *home) noteSilence(now time.Duration) {
	if h.stall == nil && h.slowUpload(now, h.flying) == 0 {
		h.fitting = h.size() + h.flying
	}
}

// missesItsTurn reports whether a lane's first send waits for the link, and could no longer cross it in time.
// It would end unknown, and its repeat would take the link as long again.
func (h *home) missesItsTurn(now time.Duration, l *lane) bool {
	send := l.queue[0]
	needs := 2*queueTime + h.slowUpload(now, send.bytes())
	return h.inLine && len(send.open) == 0 && now+needs >= send.addedAt+Patience
}

// queuedUntil returns how long an attempt may have waited behind those to other homes.
func (r *room) queuedUntil(made *attempt) time.Duration {
	if made.number > r.passed {
		return r.passedAt
	}
	return 0
}

var linkFull = &wire.Problem{Detail: "this peer's link has been full of its other sends"}
