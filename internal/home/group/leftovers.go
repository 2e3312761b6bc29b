package group

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge keeps the data of a seat that it has lost, since the seat may have to come back. It
// deletes that only on two proofs that the copy is spare: all three holders say that they have recovered the shard,
// and a quorum of them is serving it now. After a move that an operator asked for, the map must say so too. Data of an earlier epoch stays, since
// it may be the only copy of what a force has lost.

// findLeftovers lists the shards that lack only those two proofs.
func (h *Host) findLeftovers(m *netmap.Map, running map[uint32]*seat) error {
	h.arranged, h.leftovers = m, nil
	for shard := range uint32(len(m.Shards)) {
		if running[shard] != nil {
			continue
		}
		switch epoch, held, err := h.store.Holds(shard); {
		case err != nil:
			return err
		case held && epoch != m.Shards[shard].Epoch:
			if err := h.keepUnlessEmpty(shard, m.Shards[shard].Epoch); err != nil {
				return err
			}
		case held && !awaitsOperator(m, shard):
			h.leftovers = append(h.leftovers, shard)
		}
	}
	return nil
}

// awaitsOperator reports whether the shard's last move is one that an operator has asked for and not yet seen done.
func awaitsOperator(m *netmap.Map, shard uint32) bool {
	s := m.Shards[shard]
	return s.Asked() > 0 && !s.Settled() && replica.LayoutOf(m, shard).Heard.Heeds(s.Asked())
}

// keepUnlessEmpty judges a former seat's data of another epoch. A seat that only an old map gave this bridge has
// no log, and would pass for a copy from before the force for ever.
func (h *Host) keepUnlessEmpty(shard, epoch uint32) error {
	held, err := h.store.Copy(shard)
	if err == nil && held.Index == 0 && held.Epoch < epoch {
		return h.store.Discard(shard)
	}
	h.config.Logger.Warn("keeping a former seat's data, which is of another epoch", "shard", shard, "epoch", held.Epoch)
	return nil
}

// discardLeftover deletes one that has both.
func (h *Host) discardLeftover() error {
	i := slices.IndexFunc(h.leftovers, func(shard uint32) bool { return h.config.Whole(shard) && h.config.Served(shard) })
	// Served speaks of the newest map's epoch, so the list must be of that map too.
	if i < 0 || h.netmap.Load() != h.arranged {
		return nil
	}
	shard := h.leftovers[i]
	h.leftovers = slices.Delete(h.leftovers, i, i+1)
	h.config.Logger.Info("deleting a former seat's data, which its three holders have", "shard", shard)
	return h.store.Discard(shard)
}

// dropRottenLeftover gives up a former seat's data that has a damaged table. Only the present seats mend each other's, and
// until that table has gone, compactions and purges of every shard can fail. While the shard is stalled, the seat may yet come back.
func (h *Host) dropRottenLeftover() error {
	rots, err := h.store.Rots()
	if err != nil || time.Now().Before(h.asideRetryAt) {
		return err
	}
	for _, rot := range rots {
		if rot.HasTombstones() || h.seat(rot.Shard) != nil || !h.config.Served(rot.Shard) || h.netmap.Load() != h.arranged {
			continue
		}
		if _, held, err := h.store.Holds(rot.Shard); err != nil {
			return err
		} else if !held {
			continue
		}
		aside, err := h.store.SetShardAside(h.arranged, rot.Shard)
		if err != nil {
			h.config.Logger.Warn("a former seat's damaged data cannot be set aside yet", "shard", rot.Shard, "error", err)
			h.asideRetryAt = time.Now().Add(mendRest)
			return nil
		}
		h.config.Logger.Warn("set a former seat's damaged data aside, so the seat cannot be given back with it", "shard", rot.Shard, "moved_to", aside)
		return errors.Join(h.store.Discard(rot.Shard), h.findLeftovers(h.arranged, *h.seats.Load()))
	}
	return nil
}

// Copies says how far the bridge's log of each shard goes, with or without a seat there, and whether
// text that it has deleted is still on the disk. It returns nil if the store cannot tell.
func (h *Host) Copies() (copies map[uint32]replica.Copy, purging bool) {
	// A store that is being closed may wait for a backup.
	if !h.storeMu.TryRLock() {
		return nil, false
	}
	defer h.storeMu.RUnlock()
	if h.store == nil {
		return nil, false
	}
	copies = map[uint32]replica.Copy{}
	for shard := range uint32(len(h.netmap.Load().Shards)) {
		if held, err := h.store.Copy(shard); err != nil {
			return nil, false
		} else if held.Index > 0 {
			copies[shard] = held
		}
	}
	residue, err := h.store.Residue()
	return copies, err != nil || len(residue.Logs) > 0
}

// DiskLow reports whether free disk is below its first mark.
func (h *Host) DiskLow() bool { return h.folder.Space() != savepb.Space_SPACE_AMPLE }
