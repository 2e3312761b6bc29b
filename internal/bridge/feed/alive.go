package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// skewMemory is longer than a link lasts that holds an attempt up.
const skewMemory = time.Minute

// recentLeast is the least of the values that were noted over the last skewMemory or two.
type recentLeast struct {
	this, last, until time.Duration
}

func (l *recentLeast) note(now, value time.Duration) {
	switch {
	case l.until == 0:
		*l = recentLeast{value, value, now + skewMemory}
	case now >= l.until:
		*l = recentLeast{value, l.this, now + skewMemory}
	default:
		l.this = min(l.this, value)
	}
}

// aliveMs returns a time of the home's that is no later than the making of an attempt, or 0 if its sender gives no proof.
// The sender has echoed this bridge's time, so no clock of the sender's counts, and neither does the wait on its link.
func (r *Reader) aliveMs(shard uint32, send *wire.Send) int64 {
	if send.ToldMs == 0 {
		return 0
	}
	aliveMs := max(send.AliveMs, 1)
	if h := &r.homes[shard]; h.votes() {
		// Either time may have been set since the sender was told.
		skew := h.clock - r.clock
		if h.skew.until != 0 {
			skew = min(skew, h.skew.this, h.skew.last)
		}
		aliveMs = max(aliveMs, send.ToldMs+skew.Milliseconds())
	}
	return aliveMs
}
