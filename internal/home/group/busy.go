package group

import "time"

const (
	// A bridge is busy while work waits busyLag for a processor, and for busyTime after a write of a log has taken busyWrite.
	busyLag   = 10 * time.Millisecond
	busyWrite = 100 * time.Millisecond
	busyTime  = 5 * time.Second
)

func (h *Host) noteLogWrite(took time.Duration) {
	h.metrics.writeSeconds.Observe(took.Seconds())
	if took >= busyWrite {
		h.diskBusyUntil.Store(int64(time.Since(h.started) + busyTime))
	}
}

// busy reports whether the bridge has no capacity to spare for background checks.
func (h *Host) busy() bool {
	return h.config.Lag() >= busyLag || int64(time.Since(h.started)) < h.diskBusyUntil.Load()
}
