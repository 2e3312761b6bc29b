package group

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// leftover is a copy of a shard in which the bridge runs no seat: a former seat's data, a spare, half a copy or a restored backup.
// It may be the only one with what a force or a rollback has lost. So it is deleted, or offered to healing, only once the holders
// have vouched for it, and deleted only once it is sifted too. Otherwise it stays until an operator gives the bridge a seat there.
type leftover struct {
	replica.Copy
	// judgedIn is the shard's epoch, whose holders give the verdict.
	judgedIn uint32
	verdict  atomic.Int32
	// sifted is set once each of its posts is settled in that epoch, or kept as stranded.
	sifted atomic.Bool
	// unvouched says which holders have failed to vouch for it, while only that keeps it.
	unvouched atomic.Pointer[string]
	// The rest belongs to keepJudgingLeftovers.
	askAt time.Time
	pause time.Duration
}

const (
	unjudged int32 = iota
	// redundant is the word of at least two holders.
	redundant
	unique
)

func isBackup(held replica.Copy) bool { return held.Restored && held.Index > 0 }

// kept reports whether a seat could cost the copy something. Within an epoch a refill only adds to it.
func (lo *leftover) kept() bool {
	return lo.verdict.Load() == unique || lo.verdict.Load() == unjudged && lo.Epoch != lo.judgedIn
}

// Kept lists the shards of which the bridge has a leftover that may hold what their holders lack.
func (h *Host) Kept() (shards []uint32) {
	for shard, lo := range *h.leftovers.Load() {
		if lo.kept() {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// Unvouched says, for each leftover that would otherwise be deleted, which holders have failed to vouch for it.
func (h *Host) Unvouched() map[uint32]string {
	reasons := map[uint32]string{}
	for shard, lo := range *h.leftovers.Load() {
		if reason := lo.unvouched.Load(); reason != nil {
			reasons[shard] = *reason
		}
	}
	return reasons
}

// isRedundant reports whether the holders have vouched for the bridge's data of a shard.
func (h *Host) isRedundant(shard uint32) bool {
	lo := (*h.leftovers.Load())[shard]
	return lo != nil && lo.judgedIn == h.netmap.Load().Shards[shard].Epoch && lo.verdict.Load() == redundant
}

// findLeftovers needs seating. A verdict lasts until a seat runs on the copy, or the epoch ends.
func (h *Host) findLeftovers(m *netmap.Map, running map[uint32]*seat) error {
	before, found := *h.leftovers.Load(), map[uint32]*leftover{}
	for shard := range uint32(len(m.Shards)) {
		if running[shard] != nil {
			continue
		}
		if _, held, err := h.store.Holds(shard); err != nil {
			return err
		} else if !held {
			continue
		}
		epoch := m.Shards[shard].Epoch
		if found[shard] = before[shard]; before[shard] != nil && before[shard].judgedIn == epoch {
			continue
		}
		held, err := h.store.Copy(shard)
		if found[shard] = (&leftover{Copy: held, judgedIn: epoch}); err != nil {
			// Nothing can be proved of a copy whose log cannot be read.
			found[shard].Epoch = math.MaxUint32
		} else if held.Index > 0 && held.Epoch != epoch {
			h.config.Logger.Warn("keeping a former seat's data, which is of another epoch", "shard", shard, "epoch", held.Epoch)
		}
	}
	h.arranged = m
	h.leftovers.Store(&found)
	return nil
}

// awaitsOperator reports whether the shard's last move is one that an operator has asked for and not yet seen done.
func awaitsOperator(m *netmap.Map, shard uint32) bool {
	s := m.Shards[shard]
	return s.Asked() > 0 && !s.Settled() && replica.LayoutOf(m, shard).Heard.Heeds(s.Asked())
}

// keepJudgingLeftovers asks about several at once, since each takes about five round trips.
func (h *Host) keepJudgingLeftovers(ctx context.Context, s *store.Store) {
	const atOnce = 4
	for rest(ctx, spaceInterval) {
		all := *h.leftovers.Load()
		for shards := range slices.Chunk(slices.Sorted(maps.Keys(all)), atOnce) {
			var judged sync.WaitGroup
			for _, shard := range shards {
				judged.Go(func() {
					if m, lo := h.netmap.Load(), all[shard]; m.Shards[shard].Epoch == lo.judgedIn && h.mayDiscard(ctx, s, m, shard, lo) {
						h.discard(s, shard, lo)
					}
				})
			}
			judged.Wait()
		}
	}
}

// mayDiscard asks the holders when that is due. The seat may have to come back, so a copy goes only once all three have recovered
// the shard, and the map says so of an operator's move. A backup and data of an earlier epoch stay, since an operator may force from them.
func (h *Host) mayDiscard(ctx context.Context, s *store.Store, m *netmap.Map, shard uint32, lo *leftover) bool {
	if lo.Epoch < lo.judgedIn && lo.Index == 0 && hasNoChannel(s, shard) {
		// A seat that only an old map gave this bridge would pass for a copy from before the force.
		return true
	}
	unneeded := (lo.Epoch == lo.judgedIn || lo.Index == 0) && lo.sifted.Load() && !isBackup(lo.Copy) && !awaitsOperator(m, shard) && h.config.Whole(shard)
	if !unneeded && lo.verdict.Load() == redundant || time.Now().Before(lo.askAt) || !h.config.Served(shard) {
		return false
	}
	vouchers, err := h.gatherVouchers(ctx, s, m, shard, lo.Copy)
	if errors.Is(err, errUnique) {
		if lo.pause = compareRetry; lo.verdict.Swap(unique) != unique {
			h.config.Logger.Warn("keeping a former seat's data", "shard", shard, "epoch", lo.Epoch, "because", err)
		}
	} else if vouchers >= netmap.Seats-1 {
		lo.verdict.Store(redundant)
	}
	if lo.unvouched.Store(nil); unneeded && err != nil && !errors.Is(err, errUnique) {
		lo.unvouched.Store(new(err.Error()))
	}
	if vouchers < netmap.Seats {
		lo.pause = min(lo.pause+spaceInterval, compareRetry)
		lo.askAt = time.Now().Add(lo.pause)
	}
	return unneeded && vouchers == netmap.Seats
}

func hasNoChannel(s *store.Store, shard uint32) bool {
	view, err := s.ViewOf(shard)
	if err != nil {
		return false
	}
	defer view.Close()
	marks, err := view.MarksAfter("")
	return err == nil && len(marks) == 0
}

// discard does nothing if a seat has run on the copy since it was judged, or a force may want it.
func (h *Host) discard(s *store.Store, shard uint32, lo *leftover) {
	h.seating.Lock()
	defer h.seating.Unlock()
	if (*h.leftovers.Load())[shard] != lo || h.netmap.Load() != h.arranged {
		return
	}
	if lo.Index > 0 {
		h.config.Logger.Info("deleting a former seat's data, which its three holders have", "shard", shard)
	}
	if err := h.forgetLeftover(s, shard); err != nil {
		h.fail(err)
	}
}

// forgetLeftover needs seating.
func (h *Host) forgetLeftover(s *store.Store, shard uint32) error {
	others := maps.Clone(*h.leftovers.Load())
	delete(others, shard)
	defer h.leftovers.Store(&others)
	return s.Discard(shard)
}

// dropRottenLeftover gives up a former seat's data that has a damaged table. Only the present seats mend each other's, and
// until that table has gone, compactions and purges of every shard can fail. While the shard is stalled, the seat may yet come back.
func (h *Host) dropRottenLeftover() error {
	rots, err := h.store.Rots()
	if err != nil || time.Now().Before(h.asideRetryAt) {
		return err
	}
	for _, rot := range rots {
		if rot.GrowsBack() || h.seat(rot.Shard) != nil || !h.config.Served(rot.Shard) || h.netmap.Load() != h.arranged {
			continue
		}
		if _, held, err := h.store.Holds(rot.Shard); err != nil {
			return err
		} else if !held {
			continue
		}
		h.seating.Lock()
		defer h.seating.Unlock()
		aside, err := h.store.SetShardAside(h.arranged, rot.Shard)
		if err == nil && !h.isRedundant(rot.Shard) {
			err = h.folder.NoteUnique(aside, h.arranged)
		}
		if err != nil {
			h.config.Logger.Warn("a former seat's damaged data cannot be set aside yet", "shard", rot.Shard, "error", err)
			h.asideRetryAt = time.Now().Add(mendRest)
			return nil
		}
		h.config.Logger.Warn("set a former seat's damaged data aside, so the seat cannot be given back with it", "shard", rot.Shard, "moved_to", aside)
		return h.forgetLeftover(h.store, rot.Shard)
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
