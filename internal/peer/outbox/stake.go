package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/base/meter"
)

const (
	// stakeTime is how much saving a peer may ask of a strained home at once, besides the round trips.
	stakeTime = 400 * time.Millisecond
	// For waryTime after a pause, a home that saves nothing is taken to be strained still. It cannot say so.
	waryTime = 30 * time.Second
)

// stake is what a peer has asked one home to save. Should its leader fail, all of that falls into
// doubt, and the next leader has to save it however overloaded it is.
type stake struct {
	unsettled int
	// flying is its part of the flight. Some is kept for each home, or a stalled one would block the rest.
	flying int
	// movedAt is when the home last saved any of it, or was given the first.
	movedAt time.Duration
	saved   meter.Rate
}

func (s *stake) add(now time.Duration, bytes int) {
	if s.unsettled == 0 {
		s.movedAt = now
	}
	s.unsettled += bytes
}

func (s *stake) noteSaved(now time.Duration, bytes int) {
	s.movedAt = now
	s.saved.Add(now, bytes)
}

func (o *Outbox) stakeIn(home Home) *stake {
	s := o.stakes[home.Shard]
	if s == nil {
		s = new(stake)
		o.stakes[home.Shard] = s
	}
	return s
}

// overstakes reports whether a home that is strained, or among slow ones, already has all that it
// will soon save for this peer.
func (o *Outbox) overstakes(now time.Duration, home Home) bool {
	s, horizon := o.stakeIn(home), stakeTime+ackRoundTrips*o.uplink.RTT()
	p, paused := o.pauses[home.Shard]
	stalled := paused && now < p.until+waryTime && now-s.movedAt > horizon
	if narrowed := now < o.congestedUntil && o.limit < flightBytes; !narrowed && !stalled && !o.strained(now, home) {
		return false
	}
	return s.unsettled > max(int(float64(drainRate(&s.saved, now))*horizon.Seconds()), minFlightBytes)
}
