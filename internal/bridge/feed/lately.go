package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// reachBack is the least that a new feed repeats. Peers that have just failed over are up to this
// far behind, and would otherwise have to go to history.
const reachBack = 4 * time.Second

// lately knows where each channel stood between one and two reachBacks before the newest message.
type lately struct {
	older, newer map[string]uint64
	turnMs       int64
	// notedAt is when the newest came.
	notedAt time.Duration
}

func (l *lately) note(now time.Duration, channel string, run chain.Run) {
	if run.Len() == 0 {
		return
	}
	l.notedAt = now
	if ms := run.Record(run.Through()).ID().Stamp().UnixMilli(); ms >= l.turnMs {
		l.older, l.newer, l.turnMs = l.newer, map[string]uint64{}, ms+reachBack.Milliseconds()
	}
	if _, ok := l.newer[channel]; !ok {
		l.newer[channel] = run.After()
	}
}

func (l *lately) began(now time.Duration, channel string) (after uint64, ok bool) {
	if now-l.notedAt > 2*reachBack {
		return 0, false
	}
	if after, ok = l.older[channel]; !ok {
		after, ok = l.newer[channel]
	}
	return after, ok
}
