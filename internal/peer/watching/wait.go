package watching

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

// wait lasts until the bridge shows that it has had the requests that need an answer. Its beats prove nothing, since
// it may be heard and yet be deaf.
type wait struct {
	// awaited is the serial of the last such request, and heard the last that the bridge has named.
	awaited, heard uint64
	checks         uplink.ReadWait
	checkAt        time.Duration
}

func (w *wait) include(serial uint64) {
	if w.awaited = serial; w.checkAt == wire.Never {
		w.checks, w.checkAt = uplink.ReadWait{}, 0
	}
}

func (w *wait) hear(serial uint64) {
	if serial <= w.heard {
		return
	}
	if w.heard, w.checkAt = serial, wire.Never; w.awaited > serial {
		w.include(w.awaited)
	}
}

func (l *List) checkWait(now time.Duration) {
	isUnheard := func(c *channel) bool { return c != nil && c.asking && c.loan != lent && c.serial > l.wait.heard }
	if l.wait.checkAt = wire.Never; l.Await != nil && slices.ContainsFunc(l.byNumber, isUnheard) {
		l.wait.checkAt = l.Await(now, &l.wait.checks)
	}
}
