package group

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Reseated signals that Condition has news of a seat.
func (h *Host) Reseated() <-chan struct{} { return h.reseated }

// Condition describes the bridge's disk and seats for its healer. The caller fills in the sizes, with ShardBytes.
func (h *Host) Condition() healer.Condition {
	c := healer.Condition{RoomBytes: h.folder.Room(), Full: h.folder.Space() != savepb.Space_SPACE_AMPLE}
	c.Closed, c.Kept = h.draining.Load(), h.Kept()
	c.IdleBytes = map[uint32]uint64{}
	for shard := range *h.leftovers.Load() {
		c.IdleBytes[shard] = 0
	}
	seats := *h.seats.Load()
	for _, shard := range slices.Sorted(maps.Keys(seats)) {
		status := seats[shard].status()
		c.Seats = append(c.Seats, healer.Seat{
			Shard: shard, Seating: *seats[shard].seating.Load(), Cleared: status.KeepsUp(), Leads: status.leads, Copying: status.Copying,
		})
	}
	return c
}

// ShardBytes estimates how much of the disk a shard takes, or returns 0 if the store cannot tell.
func (h *Host) ShardBytes(shard uint32) uint64 {
	// A store that is being closed may wait for a backup.
	if !h.storeMu.TryRLock() {
		return 0
	}
	defer h.storeMu.RUnlock()
	if h.store == nil {
		return 0
	}
	return h.store.ShardBytes(shard)
}

// Obey passes the healer's order to its seat.
func (h *Host) Obey(order healer.Order) {
	if s := h.seat(order.Shard); s != nil {
		s.do(func() {
			if order.Asked == s.netmap.Shards[order.Shard].Asked() {
				order.Give(s.core)
			}
		})
	}
}
