package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// backupWait is how long a backup waits for a shard's quorum.
const backupWait = 10 * time.Second

// Backup copies the data into a new folder, which can later serve as a bridge's Dir. The copy
// holds all that the bridge's shards had acknowledged before the call.
func (h *Host) Backup(dir string) error {
	before := h.Status()
	for _, status := range before {
		if problem := h.awaitCurrent(status.Shard); problem != nil {
			return fmt.Errorf("the copy could lack messages of shard %d: %s", status.Shard, problem.Detail)
		}
	}
	h.storeMu.RLock()
	defer h.storeMu.RUnlock()
	if h.store == nil || h.ctx.Err() != nil {
		return errors.New("the store is closed")
	}
	if err := h.store.Backup(dir); err != nil {
		return err
	}
	// A force, a move or damage can empty a seat.
	if !slices.EqualFunc(before, h.Status(), func(a, b Status) bool { return a.Shard == b.Shard && a.Epoch == b.Epoch && b.Cleared }) {
		return fmt.Errorf("the bridge's seats changed during the copy: delete %s, and try again", dir)
	}
	return nil
}

// awaitCurrent waits until a cleared seat has applied all that its group has committed by now.
func (h *Host) awaitCurrent(shard uint32) *wire.Problem {
	s := h.seat(shard)
	if s == nil {
		return notSeated(shard)
	}
	_, problem := s.await(h.ctx, 0, backupWait)
	return problem
}
