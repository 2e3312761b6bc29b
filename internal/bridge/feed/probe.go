package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Probe tests the trunk to a bridge at once, and dials it if there is none.
func (ts *Trunks) Probe(now time.Duration, bridge string) {
	if t := ts.To(bridge, wire.Role_ROLE_FEED); t != nil && t.pingedAt == wire.Never {
		t.pingedAt = now
		ts.effects.Send(t.Link, &wire.Ping{})
	}
}

// Reaches reports whether a bridge has answered since Probe, and whether that is settled yet.
func (ts *Trunks) Reaches(now time.Duration, bridge string) (answered, settled bool) {
	t := ts.byName[trunkName{bridge, wire.Role_ROLE_FEED}]
	if t == nil || t.Link == 0 {
		return false, true
	}
	answered = t.pingedAt == wire.Never
	return answered, answered || now-doubtTime > t.pingedAt
}

// HeardSince reports whether any bridge has spoken after a time, on a trunk that is still open.
func (ts *Trunks) HeardSince(since time.Duration) bool {
	for t := range ts.All {
		if t.Up && t.heardAt > since {
			return true
		}
	}
	return false
}
