package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Pebble cannot steer its compactions round a damaged table, so one that nobody can mend yet would hold up every shard of the
// bridge. It is cut out: its range is written again from what can be read, with a gap in place of each record that cannot.
// Nothing says which send keys a table had, so all of the shard's count as unreadable. Either way the range stays a Rot, also
// after a restart, and reads fail as they did until it is mended.

// gap is the value of a record that has been cut out.
var gap = []byte{0}

var errCutOut = fmt.Errorf("%w: it has been cut out", ErrRotten)

// HoldsUpCompactions reports whether one has met a damaged table that is still there.
func (s *Store) HoldsUpCompactions() bool { return s.events.heldUp.Load() }

// CutOut links a Rot's damaged tables into a folder of damaged data, which it returns, and takes them out of the database.
// It returns "" if they are out already.
func (s *Store) CutOut(ctx context.Context, m *netmap.Map, rot Rot) (string, error) {
	shard := s.shard(rot.Shard)
	rot, err := s.widen(ctx, rot)
	tables, listErr := s.damagedIn(rot)
	if err = cmp.Or(err, listErr); err != nil || len(tables) == 0 {
		return "", err
	}
	aside, err := s.linkAside(m, rot.Shard, func(dir string) error { return s.link(tables, dir) })
	if err != nil {
		return "", err
	}
	err = shard.cut(ctx, rot)
	if left, listErr := s.damagedIn(rot); err != nil && listErr == nil && len(left) >= len(tables) {
		// The next try makes its own.
		return "", errors.Join(err, s.folder.fs.RemoveAll(aside))
	}
	return aside, err
}

func (s *Store) tablesIn(lower, upper []byte) ([]pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	return slices.Concat(levels...), err
}

func (s *Store) damagedIn(rot Rot) ([]pebble.SSTableInfo, error) {
	tables, err := s.tablesIn(rot.Lower, rot.Upper)
	return slices.DeleteFunc(tables, func(table pebble.SSTableInfo) bool {
		_, rotten := s.events.rotten.Load(fileOf(table))
		return !rotten
	}), err
}

func (s *Shard) cut(ctx context.Context, rot Rot) error {
	s.store.mending.Lock()
	defer s.store.mending.Unlock()
	rot, err := s.store.widen(ctx, rot)
	if err != nil {
		return err
	}
	return s.replace(ctx, rot, func(_ uint32, _ Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		holes, err := s.holes(ctx, []Rot{rot})
		if err == nil {
			err = s.sendOwn(ctx, rot, holes, take)
		}
		if err == nil {
			err = s.setCuts(append(s.cutsBeyond(rot), rot))
		}
		if err != nil {
			return nil, err
		}
		return s.tips, nil
	})
}

func (p *part) cutRanges() []Rot {
	if cuts := p.cuts.Load(); cuts != nil {
		return *cuts
	}
	return nil
}

// cutsBeyond returns those that do not lie within a range.
func (s *Shard) cutsBeyond(rot Rot) []Rot {
	return slices.DeleteFunc(slices.Clone(s.cutRanges()), func(cut Rot) bool {
		return bytes.Compare(rot.Lower, cut.Lower) <= 0 && bytes.Compare(cut.Upper, rot.Upper) <= 0
	})
}

// forgetCuts follows the mending of a range.
func (s *Shard) forgetCuts(mended Rot) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if left := s.cutsBeyond(mended); len(left) < len(s.cutRanges()) {
		return s.setCuts(left)
	}
	return nil
}

// setCuts needs changing.
func (s *Shard) setCuts(cuts []Rot) error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	s.clear(batch, kindCut)
	for _, cut := range cuts {
		_ = batch.Set(append(appendName(prefix(kindCut, s.number, 0), string(cut.Lower)), cut.Upper...), nil, nil)
	}
	s.cuts.Store(&cuts)
	return s.commitState(batch, pebble.Sync)
}

func (s *Store) loadCuts() error {
	return s.scan(s.db, []byte{kindCut}, []byte{kindCut + 1}, func(key, _ []byte) (bool, error) {
		if len(key) <= prefixBytes || len(key) <= prefixBytes+int(key[prefixBytes]) || int(shardOf(key)) >= len(s.parts) {
			return false, damaged("a note of a cut is garbled")
		}
		p, bounds, lowerBytes := &s.parts[shardOf(key)], slices.Clone(key[prefixBytes+1:]), key[prefixBytes]
		p.cuts.Store(new(append(p.cutRanges(), Rot{shardOf(key), slices.Clip(bounds[:lowerBytes]), bounds[lowerBytes:]})))
		return true, nil
	})
}

// checkUncut fails for a gap, and for any send key of a shard that has had some cut out.
func (s *Store) checkUncut(key, value []byte) error {
	switch {
	case len(key) < prefixBytes:
	case key[0] == kindRecord && len(value) == len(gap):
		return errCutOut
	case key[0] == kindName && int(shardOf(key)) < len(s.parts):
		if slices.ContainsFunc(s.parts[shardOf(key)].cutRanges(), func(cut Rot) bool { return !cut.HasRecords() }) {
			return errCutOut
		}
	}
	return nil
}
