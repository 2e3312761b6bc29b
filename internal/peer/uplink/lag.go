package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/peer/transit"
)

const (
	// beatForgiveness is about how many beats make a bridge's lateness usual.
	beatForgiveness = 5
	// calmLag, and a quarter of the round trip, is jitter and no sign of a queue.
	calmLag = 30 * time.Millisecond
	// oldNews is more than the gap between two beats, with all their slack.
	oldNews = 3500 * time.Millisecond
)

// backlog is what comes over a link after a long silence. Its bridge may have hung up since, so the
// peer does not call itself connected before a recent beat, or until the backlog must have passed.
type backlog struct {
	until time.Duration
	// usualMs is the rhythm's from before the silence.
	usualMs uint32
}

func (b *backlog) noteBeat(now time.Duration, dueMs uint32) {
	if int32(uint32(now.Milliseconds())-dueMs-b.usualMs) < int32(oldNews.Milliseconds()) {
		b.until = 0
	}
}

// noteLag keeps the worst of the recent waits.
func (u *Uplink) noteLag(waited time.Duration) { u.lag = max(u.lag, min(waited, transit.Longest)) }

func (u *Uplink) timeBeat(now time.Duration, dueMs uint32) {
	u.primary.backlog.noteBeat(now, dueMs)
	u.lag -= u.lag / 3
	u.primary.beatLateness = u.primary.transit.Waited(now, dueMs, beatForgiveness)
	u.noteLag(u.BeatLateness())
}

// BeatLateness returns how long the primary's last beat waited on its way.
func (u *Uplink) BeatLateness() time.Duration { return u.primary.beatLateness }

// Lag returns how long frames have lately queued between the peer and its primary, or zero if they
// have not. It is mostly the peer's own link or machine, which its neighbours' frames pass too.
func (u *Uplink) Lag() time.Duration {
	if u.lag < calmLag+u.rtt/4 {
		return 0
	}
	return u.lag
}

// distanceDrift is how much slower than time a round trip may grow and still pass for a longer way.
const distanceDrift = 1000

// distance is the round trip without queues. Overload lengthens every sample too, so it takes minutes to rise.
type distance struct{ rtt, at time.Duration }

func (d *distance) note(now, sample time.Duration) {
	if d.rtt != 0 {
		sample = min(sample, d.rtt+(now-d.at)/distanceDrift)
	}
	d.rtt, d.at = max(sample, 1), now
}
