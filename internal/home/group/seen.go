package group

// SeenVersion returns the highest version of a map that the data has run under, or 0 if the store cannot tell.
func (h *Host) SeenVersion() uint64 {
	h.storeMu.RLock()
	defer h.storeMu.RUnlock()
	if h.store == nil {
		return 0
	}
	// The store reports damage to the supervisor by itself.
	version, _ := h.store.SeenVersion()
	return version
}
