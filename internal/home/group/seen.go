package group

import (
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Witnessed returns the last entry that this bridge is known to have applied, whatever has become of its data.
func (h *Host) Witnessed(shard uint32) marks.Mark {
	entry := h.witness.Of(shard)
	return marks.Mark{Epoch: entry.Epoch, Term: entry.Term, Index: entry.Index}
}

// SeenVersion returns the highest version of a map that the data had run under when it was opened, or 0 if the store could not tell.
func (h *Host) SeenVersion() uint64 { return h.seenVersion.Load() }

func (h *Host) recallMap() error {
	kept, err := h.store.KeptMap()
	h.keptMap = string(kept)
	// The store reports damage to the supervisor by itself.
	seen, _ := h.store.SeenVersion()
	h.seenVersion.Store(seen)
	if err != nil || h.config.CheckKeptMap == nil {
		return err
	}
	return h.config.CheckKeptMap(kept, seen)
}

// keepMap comes before any seat runs under a map.
func (h *Host) keepMap(m *netmap.Map) error {
	if m.Signed == h.keptMap {
		return nil
	}
	h.keptMap = m.Signed
	return h.store.KeepMap(m.Signed)
}
