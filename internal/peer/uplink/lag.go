package uplink

import "time"

const (
	maxLag = time.Second
	// calmLag, and a quarter of the round trip, is jitter and no sign of a queue.
	calmLag = 30 * time.Millisecond
	// oldNews is more than the gap between two beats, with all their slack.
	oldNews = 3500 * time.Millisecond
)

// rhythm finds how long a link's beats have waited in queues, by comparing each with the quickest.
type rhythm struct {
	known bool
	// usualMs is a beat's arrival less its due time. It spans two clocks, and wraps.
	usualMs uint32
}

func (r *rhythm) lateness(now time.Duration, dueMs uint32) time.Duration {
	tookMs := uint32(now.Milliseconds()) - dueMs
	lateMs := min(max(int32(tookMs-r.usualMs), 0), int32(maxLag.Milliseconds()))
	if !r.known {
		r.known, lateMs = true, 0
	}
	// Clocks drift and paths change, so lateness that lasts is slowly forgiven.
	r.usualMs = tookMs - uint32(lateMs-(lateMs+4)/5)
	return time.Duration(lateMs) * time.Millisecond
}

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
func (u *Uplink) noteLag(waited time.Duration) { u.lag = max(u.lag, min(waited, maxLag)) }

func (u *Uplink) timeBeat(now time.Duration, dueMs uint32) {
	u.primary.backlog.noteBeat(now, dueMs)
	u.lag -= u.lag / 3
	u.noteLag(u.primary.rhythm.lateness(now, dueMs))
}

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
