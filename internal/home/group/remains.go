package group

import (
	"slices"

	"github.com/shardline/shardline/internal/home/stranded"
)

// Emptied reports whether the bridge is known to have no seat, and no message left in its data folder.
func (h *Host) Emptied() bool {
	// A store that is being closed may wait for a backup.
	if len(*h.seats.Load()) > 0 || !h.storeMu.TryRLock() {
		return false
	}
	defer h.storeMu.RUnlock()
	return h.store != nil && !h.store.MayHoldMessages() && !slices.ContainsFunc(h.sifter.files, mayHoldPosts)
}

// HoldsDamaged reports whether the bridge has a damaged-N folder.
func (h *Host) HoldsDamaged() bool { return h.folder.HoldsDamaged() }

func mayHoldPosts(files *stranded.Files) bool {
	counts, known := files.Counts()
	return !known || counts.Due+counts.Doubtful > 0
}
