package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
)

// Unused implements apply.Screener. It looks the keys up in their own order, with one iterator, so that each seek goes on from the last.
func (s *Shard) Unused(names []apply.Name) ([]bool, error) {
	type lookup struct {
		hash  [nameHashBytes]byte
		place int
	}
	lookups := make([]lookup, len(names))
	for i, name := range names {
		lookups[i] = lookup{hashName(name), i}
	}
	slices.SortFunc(lookups, func(a, b lookup) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	lower, upper := s.bounds(kindName)
	if err := s.store.checkUncut(lower, nil); err != nil {
		return nil, err
	}
	iterator, err := s.store.iterate(s.store.db, lower, &pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, s.store.events.check(err)
	}
	unused, key := make([]bool, len(names)), s.hashKey([nameHashBytes]byte{})
	for _, l := range lookups {
		copy(key[prefixBytes:], l.hash[:])
		if unused[l.place] = !iterator.SeekPrefixGE(key); iterator.Error() != nil {
			break
		}
	}
	return unused, s.store.events.check(iterator.Close())
}
