package hub

import "github.com/shardline/shardline/internal/proto/wire"

// Rest stops the timer until Wake. To the cores that is a sleep of the host. It needs the lock.
func (h *Hub) Rest() {
	if h.woken == nil {
		h.woken, h.armedAt = make(chan struct{}), wire.Never
		h.timer.Stop()
	}
}

// Wake ends a rest. It needs the lock.
func (h *Hub) Wake() {
	if h.woken != nil {
		close(h.woken)
		h.woken, h.wokeAt = nil, h.Now()
	}
}

// AwaitWake returns once the hub does not rest, or has shut down.
func (h *Hub) AwaitWake() {
	h.mu.Lock()
	woken := h.woken
	h.mu.Unlock()
	if woken != nil {
		select {
		case <-woken:
		case <-h.ctx.Done():
		}
	}
}
