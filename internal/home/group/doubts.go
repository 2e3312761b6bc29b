package group

// Doubts lists the shards in which the bridge's data is in doubt. A force that stops a shard does not end that.
func (h *Host) Doubts() (shards []uint32) {
	for shard := range uint32(len(h.netmap.Load().Shards)) {
		if s := h.seat(shard); s != nil {
			if doubt, _ := s.doubt.Load().(string); doubt != "" {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}
