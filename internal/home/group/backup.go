package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// backupWait is how long a backup waits for a shard's quorum.
const backupWait = 10 * time.Second

// Backup copies the data into a new folder, which can later serve as a bridge's Dir. The copy holds
// all that the bridge's shards had acknowledged before the call, and what each of extras adds to its
// draft. If ctx ends first, there is none.
func (h *Host) Backup(ctx context.Context, dir string, extras ...func(draft string) error) error {
	before := h.heldSeats()
	if len(before) == 0 {
		return errors.New("it has no seat, so no shard could be restored from the copy")
	}
	for _, status := range before {
		if problem := h.awaitCurrent(ctx, status.Shard); problem != nil {
			return fmt.Errorf("the copy could lack messages of shard %d: %s", status.Shard, problem.Detail)
		}
	}
	h.storeMu.RLock()
	defer h.storeMu.RUnlock()
	if h.store == nil || h.ctx.Err() != nil {
		return errors.New("the store is closed")
	}
	return h.store.Backup(ctx, dir, append(slices.Clip(extras), func(string) error {
		// A force, a move or damage can empty a seat.
		if !slices.EqualFunc(before, h.heldSeats(), func(a, b Status) bool { return a.Shard == b.Shard && a.Epoch == b.Epoch && b.Cleared }) {
			return errors.New("the bridge's seats changed during the copy: try again")
		}
		return ctx.Err()
	})...)
}

// heldSeats leaves out the shards that this bridge is only copying, for a seat that it has yet to get.
func (h *Host) heldSeats() []Status {
	name := nameOf(h.netmap.Load(), h.self)
	return slices.DeleteFunc(h.Status(), func(seat Status) bool {
		return seat.Holders != [netmap.Seats]string{} && !slices.Contains(seat.Holders[:], name) && seat.Away != name
	})
}

// awaitCurrent waits until a cleared seat has applied all that its group has committed by now.
func (h *Host) awaitCurrent(ctx context.Context, shard uint32) *wire.Problem {
	s := h.seat(shard)
	if s == nil {
		return notSeated(shard)
	}
	_, problem := s.await(ctx, 0, backupWait)
	return problem
}

// DiskID is that of store.Folder, or "".
func (h *Host) DiskID() string { return *h.diskID.Load() }
