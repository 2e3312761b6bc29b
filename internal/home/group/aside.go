package group

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A database that has been set aside takes room, and has to be read again for each purge. But it can be the only good copy of
// any shard that the bridge has ever held. So it stays until every shard has shown that it is whole, in the
// epoch that it was in then, the holders have vouched for its messages, and it has been sifted. A short disk may not let the seats refill
// beside it, so there the tables that all other holders have vouched for go first.

const (
	asideInterval = 2 * time.Second
	// A proof reads a whole folder, so the next waits shrinkRest, and several times as long as it took.
	shrinkRest, restsPerReading = 5 * time.Second, 2
)

func (h *Host) keepErasing(ctx context.Context, s *store.Store) {
	var warned []string
	var shrinkAt, eraseAt time.Time
	spent := map[string]*netmap.Map{}
	for pause := time.Duration(0); rest(ctx, pause); {
		m := h.netmap.Load()
		if err := h.noteContents(s, m); err != nil {
			h.config.Logger.Debug("cannot note the store's epochs", "error", err)
		}
		current, doubtful := h.folder.Asides(m)
		if slices.Sort(doubtful); len(doubtful) > 0 && !slices.Equal(doubtful, warned) {
			h.config.Logger.Warn("keeping damaged data that may have what a force has lost, or a rollback: delete it once you need nothing of it", "folders", doubtful)
		}
		pause, warned = asideInterval, doubtful
		all := slices.Concat(current, doubtful)
		maps.DeleteFunc(spent, func(name string, _ *netmap.Map) bool { return !slices.Contains(all, name) })
		if began := time.Now(); len(all) > 0 && h.DiskLow() && began.After(shrinkAt) {
			if err := h.shrinkAsides(ctx, s, m, all, spent); err != nil && ctx.Err() == nil {
				h.config.Logger.Warn("damaged data stays on a short disk, until the other holders vouch for it", "error", err)
			}
			shrinkAt = time.Now().Add(max(shrinkRest, restsPerReading*time.Since(began)))
		}
		if began := time.Now(); len(current) > 0 && h.looksWhole(m) && began.After(eraseAt) {
			if err := h.eraseAsides(ctx, s, m, current); err != nil && ctx.Err() == nil {
				h.config.Logger.Warn("damaged data stays on the disk for now", "error", err)
				eraseAt = time.Now().Add(max(leastPurgeRest, restsPerReading*time.Since(began)))
			}
		}
	}
}

// checkMended fails while the store has a damaged table, which the other holders may not be able to read either.
func checkMended(s *store.Store) error {
	if rots, err := s.Rots(); err != nil || len(rots) > 0 {
		return errors.Join(err, store.ErrRotten)
	}
	return nil
}

// judgeAside is proveAside, and notes for good a folder that has what the holders lack.
func (h *Host) judgeAside(ctx context.Context, s *store.Store, m *netmap.Map, name string) (asideProof, error) {
	proof, err := h.proveAside(ctx, s, m, name)
	if failure := proof.failure(); errors.Is(failure, errUnique) {
		return asideProof{}, errors.Join(fmt.Errorf("%s: %w", name, failure), h.folder.KeepAside(name, m))
	}
	return proof, err
}

// shrinkAsides makes room for a refill out of the tables that have been sifted. In a damaged one, sifting may have missed a post.
// spent has the folders with nothing more to give under a map. They can stay for months, and are not read again.
func (h *Host) shrinkAsides(ctx context.Context, s *store.Store, m *netmap.Map, names []string, spent map[string]*netmap.Map) (failures error) {
	if err := checkMended(s); err != nil {
		return err
	}
	for _, name := range names {
		if spent[name] == m {
			continue
		}
		proof, err := h.judgeAside(ctx, s, m, name)
		whole := h.sifter.folders.Load().siftedFiles(m)
		tables := slices.DeleteFunc(proof.provenTables(), func(table store.AsideTable) bool { isWhole, sifted := whole[table.Path]; return sifted && !isWhole })
		if errors.Is(err, errUnique) || err == nil && proof.failure() == nil && len(tables) == 0 {
			spent[name] = m
		}
		tables = slices.DeleteFunc(tables, func(table store.AsideTable) bool { return !whole[table.Path] })
		h.asideMu.Lock()
		if err == nil && len(tables) > 0 && h.netmap.Load() == m {
			var deleted int
			deleted, err = h.folder.Shed(tables)
			h.config.Logger.Info("deleting damaged data that has been sifted, since the disk is short", "folder", name, "tables", deleted)
		}
		h.asideMu.Unlock()
		failures = errors.Join(failures, err, proof.failure())
	}
	return failures
}

// noteContents says in advance whether the database could go, were it set aside. While a leftover is unjudged, the last note stands.
func (h *Host) noteContents(s *store.Store, m *netmap.Map) error {
	h.seating.Lock()
	judged, leftovers := h.arranged != nil, *h.leftovers.Load()
	h.seating.Unlock()
	for _, lo := range leftovers {
		if lo.verdict.Load() == unique {
			return s.NoteUnique(m)
		}
		judged = judged && lo.verdict.Load() == redundant
	}
	if !judged {
		return nil
	}
	return s.NoteEpochs(m)
}

// looksWhole asks nobody. For a shard without a seat here, no move may be under way.
func (h *Host) looksWhole(m *netmap.Map) bool {
	for number, shard := range m.Shards {
		s := h.seat(uint32(number))
		moving := awaitsOperator(m, uint32(number)) || shard.Healed() && !h.config.Whole(uint32(number))
		if s == nil && moving || s != nil && !s.status().Cleared || !h.config.Served(uint32(number)) {
			return false
		}
	}
	return true
}

func (h *Host) eraseAsides(ctx context.Context, s *store.Store, m *netmap.Map, names []string) error {
	if bridge := m.WithKey(h.self); bridge != nil {
		for _, shard := range m.ShardsOf(bridge.Name) {
			if err := h.proveWhole(ctx, shard, m.Shards[shard].Epoch); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
		}
	}
	if err := checkMended(s); err != nil {
		return err
	}
	var unproven error
	names = slices.DeleteFunc(names, func(name string) bool {
		proof, err := h.judgeAside(ctx, s, m, name)
		err = errors.Join(err, proof.failure())
		unproven = errors.Join(unproven, err)
		return err != nil
	})
	h.asideMu.Lock()
	defer h.asideMu.Unlock()
	for _, name := range names {
		if h.netmap.Load() != m {
			return nil
		}
		erased, err := s.EraseAside(ctx, name, func(file store.IdleFile) bool { return h.sifter.folders.Load().mayErase(m, file) })
		if err != nil {
			return err
		} else if erased {
			h.config.Logger.Info("deleted damaged data, all of which its shards have", "folder", name)
		}
	}
	if !h.folder.HoldsDamaged() {
		h.eachSeat(func(s *seat) { s.core.ForgetDamage() })
	}
	return unproven
}

// proveWhole succeeds if all three seats are cleared and current, and have the same heads.
func (h *Host) proveWhole(ctx context.Context, shard, epoch uint32) error {
	s := h.seat(shard)
	if s == nil {
		return notSeated(shard)
	}
	if _, ok := s.enter(); !ok {
		return notSeated(shard)
	}
	defer s.users.Done()
	if _, problem := s.await(ctx, 0, upkeepConfirmTime); problem != nil {
		return problem
	}
	if !s.othersAreSound(epoch) {
		return errors.New("another seat is away or recovering")
	}
	for _, other := range s.others() {
		if result, err := s.compareWith(other, epoch, s.committed.Load()); err != nil {
			return err
		} else if result.Difference != (apply.Difference{}) {
			return fmt.Errorf("%s has other messages than this seat", other.Name)
		}
	}
	return nil
}
