package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// followPiece is the most channels in one Follow. A sound disk gives so many well within a tick.
	followPiece = 256
	// mostPatience bounds the extra wait for a source that shows no progress.
	mostPatience = 8 * time.Second
)

// backlog is the source's progress through a long list of channels. It reads its disk for each, so its word on them
// all can take many ticks. It is not late while it gets on, since any other seat would have to begin again.
type backlog struct {
	// echoed is the last probe that the source has got to, and end the one behind the list.
	echoed, end time.Duration
	advancedAt  time.Duration
	// patience doubles with each source that is left amid a list, since they may all be slow. It lasts until
	// the chosen seat has read one, since the feed moves once more to get there.
	patience time.Duration
}

func (b *backlog) open() bool { return b.echoed < b.end }

// slack returns how much longer than usual the source's word may take.
func (b *backlog) slack() time.Duration {
	if b.open() {
		return b.patience
	}
	return 0
}

// advance takes an echo of the source's, and reports whether that has ended the list.
func (b *backlog) advance(now, echo time.Duration) (ended bool) {
	if echo <= b.echoed {
		return false
	}
	wasOpen := b.open()
	if b.echoed = echo; wasOpen {
		b.advancedAt = now
	}
	return wasOpen && !b.open()
}

// abandon follows the loss of a source. No probe up to the last shows progress at the next.
func (b *backlog) abandon(lastProbe time.Duration) {
	if b.open() {
		b.patience = min(max(2*b.patience, lateBy), mostPatience)
	}
	b.echoed = lastProbe
}

// tellPiece sends a Follow. A probe goes behind each piece of a long list, so that the source's words show how far it has read.
func (r *Reader) tellPiece(now time.Duration, h *home, request *wire.Follow) {
	r.effects.Tell(h.source, request)
	if continuesList := h.backlog.end >= now; continuesList || len(request.Wants)+len(request.Watch) == followPiece {
		r.effects.Tell(h.source, r.probe(now, h, false))
		h.backlog.end = h.probedAt
	}
}
