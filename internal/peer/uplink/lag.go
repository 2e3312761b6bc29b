package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	maxLag = time.Second
	// calmLag, and a quarter of the round trip, is jitter and no sign of a queue.
	calmLag = 30 * time.Millisecond
)

// rhythm finds how long a link's beats have waited in queues, from how far they stray from one a second.
type rhythm struct{ due time.Duration }

func (r *rhythm) lateness(now time.Duration) time.Duration {
	if r.due == 0 || now < r.due {
		r.due = now
	}
	r.due = max(r.due, now-maxLag)
	late := now - r.due
	// A bridge that has paused starts a new rhythm, so lateness that lasts is slowly forgiven.
	r.due += wire.BeatEvery + late/8
	return late
}

// noteLag keeps the worst of the recent waits.
func (u *Uplink) noteLag(waited time.Duration) { u.lag = max(u.lag, min(waited, maxLag)) }

func (u *Uplink) timeBeat(now time.Duration) {
	u.lag -= u.lag / 4
	u.noteLag(u.primary.rhythm.lateness(now))
}

// Lag returns how long frames have lately queued between the peer and its primary, or zero if they
// have not. It is mostly the peer's own link or machine, which its neighbours' frames pass too.
func (u *Uplink) Lag() time.Duration {
	if u.lag < calmLag+u.rtt/4 {
		return 0
	}
	return u.lag
}
