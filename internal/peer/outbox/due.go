package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// lostAfter is how long an attempt on a link that works is taken to be only queued.
const lostAfter = Patience - lifetime - time.Second

// dueAt returns when a send must have entered the log. The wait for a fault to pass does not count, since no refusal shortens that.
func (h *home) dueAt(now time.Duration, send *Send) time.Duration {
	path := ackRoundTrips*h.distance + h.uplink.UploadTime(now, h.taken())
	return max(send.addedAt, h.faultAt) + wire.DueTime + path
}

// mayBeLost reports whether no answer is to be expected that would close an attempt.
func (h *home) mayBeLost(now time.Duration, made *attempt) bool {
	primary, standby := h.uplink.Links()
	return made.answered || made.epoch != h.Epoch || made.link != primary && made.link != standby || now-made.at >= lostAfter
}

// dueMs is 0 for a send with such an attempt, since a refusal could only leave it unknown.
func (h *home) dueMs(now time.Duration, send *Send) int64 {
	if slices.ContainsFunc(send.open, func(made *attempt) bool { return h.mayBeLost(now, made) }) {
		return 0
	}
	return h.groupMs(h.dueAt(now, send))
}

// stillQueued returns a send's attempt that waits in a queue of which a window has told. A repeat would only lengthen that.
func (h *home) stillQueued(now time.Duration, send *Send) *attempt {
	if now >= h.grantedUntil {
		return nil
	}
	primary, _ := h.uplink.Links()
	for _, made := range send.open {
		if !h.mayBeLost(now, made) && made.at >= h.faultAt && (made.link != primary || h.uplink.Answering()) {
			return made
		}
	}
	return nil
}

// groupMs is the earlier of two estimates of the home's time, since network time may have made up the skew
// meanwhile. One that is too early costs a repeat. One that is too late lets an attempt outlive its sender.
func (h *home) groupMs(now time.Duration) int64 {
	if h.clockMs == 0 {
		return h.uplink.NetworkMs(now) + h.skewMs
	}
	return min(h.uplink.NetworkMs(now)+h.skewMs, now.Milliseconds()+h.clockMs)
}

// correctClock takes a time that the home had between an attempt and now. If the estimate allows that, it stays: the word may have been long on its way.
func (h *home) correctClock(now time.Duration, made *attempt, timeMs int64) {
	if timeMs != 0 && (timeMs < h.groupMs(made.at) || timeMs > h.groupMs(now)) {
		h.skewMs, h.clockMs = timeMs-h.uplink.NetworkMs(now), timeMs-now.Milliseconds()
	}
}
