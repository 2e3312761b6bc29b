package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
)

// Formats 6 and 7 kept all the tombstones of a name as a list under one key, where repeats could multiply.

// splitSets gives each tombstone a key of its own, and one place. A cursor that names an old place then begins afresh.
func splitSets(s *Store) error {
	for number := range uint32(len(s.parts)) {
		shard := s.shard(number)
		err := shard.splitSet()
		for errors.Is(err, ErrRotten) {
			rots, failure := shard.Rots()
			i := slices.IndexFunc(rots, Rot.HasTombstones)
			if i < 0 {
				return cmp.Or(failure, err)
			} else if err := s.DropRot(context.Background(), rots[i]); err != nil {
				return err
			}
			err = shard.splitSet()
		}
		if err != nil {
			return err
		}
	}
	// No baton would show the loss of a write-ahead log with the sets.
	return s.db.Flush()
}

// refileDisplaced writes the sets again if one has the tombstone of a recovered post. A bridge of an earlier
// release can have merged that from an upgraded one, and has then taken the first ID for a part of the send key.
func refileDisplaced(s *Store) error {
	misfiled := false
	for number := range uint32(len(s.parts)) {
		err := s.shard(number).EachTombstone(func(t apply.Tombstone) error {
			misfiled = misfiled || t.Message.Displaced()
			return nil
		})
		if err != nil && !errors.Is(err, ErrRotten) {
			return err
		}
	}
	if !misfiled {
		return nil
	}
	return splitSets(s)
}

// splitSet also takes the keys that an earlier try, or an earlier step, has written.
func (s *Shard) splitSet() error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	s.clear(batch, kindByPlace, kindByStamp)
	// The zero value would go on from the old places.
	s.lastPlace = Place{}.next(nil)
	var name []byte
	placed := map[string]bool{}
	lower, upper := s.bounds(kindTombstone)
	err := s.store.scan(s.store.db, lower, upper, func(old, value []byte) (bool, error) {
		if name == nil || !bytes.HasPrefix(old, name) {
			name, placed = slices.Clone(old[:prefixBytes+nameHashBytes]), map[string]bool{}
		}
		all, err := s.decodeTombstones(value)
		_ = batch.Delete(old, nil)
		for _, t := range all {
			key, encoded := s.tombstonePair(t)
			if _ = batch.Set(key, encoded, nil); !placed[string(key)] {
				placed[string(key)], err = true, cmp.Or(err, s.place(batch, t))
			}
		}
		if err != nil || batch.Len() < copyBytes {
			return true, err
		}
		defer batch.Reset()
		return true, batch.Commit(pebble.NoSync)
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
