package intake

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A congested bridge gives passRate users a second a Pass, after passBurst. To refuse fewer would make room for nobody.
	passRate, passBurst = 10, 50
	passLife            = time.Second
	// A refusal costs packets too. So its hint is as long as the congestion has lasted, within these bounds.
	leastShedHint, longestShedHint = 4 * time.Second, 20 * time.Second
	// A congestion that comes back within relapseTime counts as the same.
	relapseTime = 3 * time.Second
)

// Pass lets one user read and write state for a moment, so a stream of writes counts as no more than one read marker.
type Pass struct{ until time.Duration }

// Shedding turns a crowd's reads and writes of state away while a bridge is congested, before they have cost it anything.
type Shedding struct {
	congested bool
	// The latest congestion began at since, and was last seen at lastAt.
	since, lastAt time.Duration
	// paidAt is when the passes so far would have been given at passRate.
	paidAt   time.Duration
	refusals uint64
}

// SetCongested says whether posts are waiting.
func (s *Shedding) SetCongested(now time.Duration, congested bool) {
	if s.congested = congested; !congested {
		return
	}
	if now-s.lastAt > relapseTime {
		s.since = now
	}
	s.lastAt = now
}

// Judge returns the refusal of a user's request, or nil.
func (s *Shedding) Judge(now time.Duration, pass *Pass) *wire.Problem {
	const cost = time.Second / passRate
	switch {
	case !s.congested || now < pass.until:
	case s.paidAt-now < passBurst*cost:
		s.paidAt, pass.until = max(s.paidAt, now)+cost, now+passLife
	default:
		s.refusals++
		hint := Scattered(min(max(now-s.since, leastShedHint), longestShedHint), s.refusals*37)
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge is full, and serves posts before state").WithRetry(hint)
	}
	return nil
}
