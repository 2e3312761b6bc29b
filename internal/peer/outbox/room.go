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
)

// room is what the homes share of the links. Each may have a few posts in flight. For more they take turns.
type room struct {
	allFlying int
	line      []*home
	// called is the home whose turn it is.
	called *home
	// passed is the last large attempt of which there was word, at passedAt. Later ones may have been queued behind it.
	passed   uint64
	passedAt time.Duration
}

// taken is what is in flight or, if that is more, what the link has yet to send. Attempts that are given up stay there.
func (o *Outbox) taken() int {
	primary, standby := o.uplink.Links()
	if !o.uplink.Answering() {
		primary = standby
	}
	return max(o.allFlying, o.Backlog(primary))
}

// takeRoom reports whether a send may go now. If not, the home is in line.
func (h *home) takeRoom(send *Send) bool {
	switch {
	case h.flying+send.bytes() <= leastFlightBytes || len(h.line) == 0 && h.taken() < allScoutBytes:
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
	for i := 0; i < len(o.line) && o.taken() < allFlightBytes; {
		h := o.line[i]
		if h.stall != nil && o.scouting() >= allScoutBytes {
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

func (r *room) notePassed(now time.Duration, made *attempt) {
	if made.send.bytes() > leastFlightBytes && made.number > r.passed {
		r.passed, r.passedAt = made.number, now
	}
}

// queuedUntil returns how long an attempt may have waited behind those to other homes.
func (r *room) queuedUntil(made *attempt) time.Duration {
	if made.number > r.passed {
		return r.passedAt
	}
	return 0
}

var linkFull = &wire.Problem{Detail: "this peer's link has been full of its other sends"}
