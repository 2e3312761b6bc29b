package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// earlyMarkGap paces a busy shard's early marks. Any one that is later than a snapshot shows a rollback to it.
const earlyMarkGap = 20 * time.Millisecond

// earlyMark is when a shard may send its next, and the place in the map of the bridge that got the last.
type earlyMark struct {
	dueAt time.Duration
	place int
}

// TellMark gives a leader's newest mark to one bridge outside its shard, each in turn. The feeds would bring it
// only at their next tick, by which time all three hosts can be gone.
func (ts *Trunks) TellMark(now time.Duration, m *netmap.Map, mark *wire.Fresh) {
	last := ts.earlyMarks[mark.Shard]
	for step := 1; step <= len(m.Bridges) && now >= last.dueAt; step++ {
		place := (last.place + step) % len(m.Bridges)
		name := m.Bridges[place].Name
		if t := ts.byName[trunkName{name, wire.Role_ROLE_FEED}]; t != nil && t.Link != 0 && t.alive(now) && !m.HasSeat(name, mark.Shard) {
			ts.earlyMarks[mark.Shard] = earlyMark{now + earlyMarkGap, place}
			ts.effects.Send(t.Link, mark)
			return
		}
	}
}
