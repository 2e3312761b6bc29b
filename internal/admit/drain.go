package admit

import "time"

const (
	// drainSample is long enough to hold several syncs of a slow disk.
	drainSample = 500 * time.Millisecond
	drainLife   = 5 * time.Second
)

// drain measures how fast a long queue is being saved. That foretells a new send's wait, which
// the oldest send's age shows only when seconds of work have already been let in.
type drain struct {
	// bytes have been saved since the sample began.
	bytes int
	since time.Duration
	// perSecond is from the last sample in which the queue stayed long and something was saved.
	perSecond  float64
	measuredAt time.Duration
}

func (d *drain) observe(now time.Duration, queued int) {
	switch elapsed := now - d.since; {
	case queued < ordinaryBytes/2:
		d.bytes, d.since = 0, now
	case elapsed >= drainSample && d.bytes > 0:
		d.perSecond, d.measuredAt = float64(d.bytes)/elapsed.Seconds(), now
		d.bytes, d.since = 0, now
	}
	if now-d.measuredAt > drainLife {
		d.perSecond = 0
	}
}

// time returns how long the queued bytes should take, or zero if there is no recent measure.
func (d *drain) time(queued int) time.Duration {
	if d.perSecond == 0 {
		return 0
	}
	return time.Duration(float64(queued) / d.perSecond * float64(time.Second))
}
