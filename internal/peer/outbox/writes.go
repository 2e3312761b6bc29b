package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// The haste with which a sender hedges and dials is affordable only because few peers post at once. All of them write read
// markers. So a peer that has only writes to state waits longer, and leaves the room to those that post (journal/cheap-markers.md).
const (
	writeSetbackWait = 500 * time.Millisecond
	// A write is patient unless another has begun within writeGap. A program that awaits each in turn is then not slowed.
	writeGap = time.Second
)

func (s *Send) writesState() bool { return s.Content.Kind == wire.Kind_KIND_STATE }

// writes is what an outbox knows of its writes to state.
type writes struct {
	unsettled int
	busyUntil time.Duration
}

// add reports whether the write is patient.
func (w *writes) add(now time.Duration) (patient bool) {
	patient = now >= w.busyUntil
	w.unsettled, w.busyUntil = w.unsettled+1, now+writeGap
	return patient
}

// Sending reports whether any post or deletion is unsettled.
func (o *Outbox) Sending() bool { return o.sends > o.writes.unsettled }

// patience is the silence that counts as loss.
func (h *home) patience(now time.Duration) time.Duration {
	if h.Sending() {
		return h.pace.patience(now)
	}
	return max(h.pace.patience(now), longestPatience)
}

// leastSetback is the least pause after an answer such as "no leader".
func (o *Outbox) leastSetback() time.Duration {
	if o.Sending() {
		return 0
	}
	return writeSetbackWait
}
