package renewal

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// AskAgain paces the asking for a watched, heard or followed channel whose denial is not final.
	AskAgain = 500 * time.Millisecond
	// mostDenials in a row give a backend that fails as long as a subscription would.
	mostDenials = int(appealTime / AskAgain)
)

// Streak is the denials in a row of one channel of a watch, a listener or a follower of state.
type Streak struct {
	denials int
	firstAt time.Duration
	served  bool
}

// Served ends it.
func (s *Streak) Served() { *s = Streak{served: true} }

// Judge settles streaks. Its zero value takes every denial for final.
type Judge struct {
	// DenialIsFinal says whether no new grant can be hoped for.
	DenialIsFinal func(now, firstDeniedAt time.Duration, channel string, denial *wire.Problem) bool
	// Replacing says whether a revoked grant is being replaced, by a backend that answers. Denials do not count meanwhile.
	Replacing func() bool
}

// Count adds a denial to a streak that is paced by AskAgain, and reports whether a backend that fails has had its time.
func (j Judge) Count(s *Streak) (over bool) {
	if j.Replacing == nil || !j.Replacing() {
		s.denials++
	}
	return s.denials > mostDenials
}

// TakeRefusal reports whether a bridge's refusal ends a channel. Otherwise the channel is to be asked for again, and is
// stalled if that is not nil. A new one first waits for a call of the backend, which mostly settles it.
func (j Judge) TakeRefusal(now time.Duration, s *Streak, channel string, refusal *wire.Problem) (final bool, stall *wire.Problem) {
	if s.firstAt == 0 {
		s.firstAt = now
	}
	if j.Count(s) || refusal.Code != wire.Code_CODE_DENIED || j.DenialIsFinal == nil || j.DenialIsFinal(now, s.firstAt, channel, refusal) {
		return true, nil
	}
	if !s.served && now < s.firstAt+lastCallTime {
		return false, nil
	}
	return false, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, and the grant is being renewed", refusal)
}
