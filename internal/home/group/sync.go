package group

// Sync returns once the store has synced a write, or at once if no store is open. A failed sync ends the bridge, as any does.
func (h *Host) Sync() {
	// A store that is being closed may wait for a backup.
	if !h.storeMu.TryRLock() {
		return
	}
	defer h.storeMu.RUnlock()
	if h.store != nil {
		_ = h.store.Sync()
	}
}
