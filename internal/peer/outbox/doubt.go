package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// shortRetention can remove a post before the last attempt of a young doubt has arrived.
	shortRetention = YoungDoubt + longestLife
	// clockError is how far ahead the estimate of a home's time may be.
	clockError = time.Second
	// longAgoMs is a time of doubt with which an attempt can only look its key up.
	longAgoMs = 1
)

// youngDoubtMs returns the wire.Send.DoubtedMs that keeps a short retention from having a post saved twice, or 0.
func (h *home) youngDoubtMs(made *attempt) int64 {
	send, first := made.send, made.send.open[0]
	if first == made && send.DoubtedMs == 0 || send.writesState() || send.Content.Deletes() {
		return 0
	}
	kept := h.Retention(send.Content.Channel)
	if kept == 0 || kept > shortRetention {
		return 0
	}
	sinceMs := min(first.madeMs, h.groupMs(first.at))
	if send.DoubtedMs != 0 {
		sinceMs = min(sinceMs, send.DoubtedMs+made.madeMs-h.uplink.NetworkMs(made.at))
	}
	// The first attempt names no doubt, so it must lapse before what this one saves can expire.
	if lifeMs := first.expiresMs - first.madeMs; sinceMs+lifeMs > made.madeMs+kept.Milliseconds() {
		return longAgoMs
	}
	// This time is by the home's own clock, so it needs less slack than the home gives.
	return sinceMs + (wire.DoubtSlack - clockError).Milliseconds()
}
