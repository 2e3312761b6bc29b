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
	// A queue lengthens the measured round trip too.
	path := ackRoundTrips*min(h.uplink.RTT(), farthest) + h.uplink.UploadTime(now, h.taken())
	return max(send.addedAt, h.faultAt) + wire.DueTime + path
}

// mayBeLost reports whether a send has an attempt that no answer will close. A refusal could then only leave it unknown.
func (h *home) mayBeLost(now time.Duration, send *Send) bool {
	primary, standby := h.uplink.Links()
	return slices.ContainsFunc(send.open, func(a *attempt) bool {
		return a.answered || a.epoch != h.Epoch || a.link != primary && a.link != standby || now-a.at >= lostAfter
	})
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
