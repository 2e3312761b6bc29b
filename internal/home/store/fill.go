package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Fill takes what another copy has of some holes, and returns what is left of them.
func (s *Shard) Fill(holes []Hole, fetch Fetch) ([]Hole, error) {
	return s.fill(holes, func(h Hole) (map[string][]byte, error) {
		theirs := map[string][]byte{}
		span := Rot{s.number, s.recordKey(h.period, h.name, h.first), s.recordKey(h.period, h.name, h.through+1)}
		_, err := fetch(0, span, func(pairs *savepb.Pairs) error {
			for i, key := range pairs.GetKeys()[:min(len(pairs.GetKeys()), len(pairs.GetValues()))] {
				theirs[string(key)] = slices.Clone(pairs.Values[i])
			}
			return nil
		})
		return theirs, err
	})
}

// fill shortens holes from both ends, and returns what is left. What it writes hides the damaged table from a read of that key.
// Each pass goes in the direction in which one record vouches for the next.
func (s *Shard) fill(holes []Hole, recordsFor func(Hole) (map[string][]byte, error)) ([]Hole, error) {
	holes = slices.Clone(holes)
	var failure error
	for _, take := range []func(*pebble.Batch, *Hole, map[string][]byte) error{s.fillEnd, s.fillStart} {
		slices.Reverse(holes)
		for i := 0; i < len(holes) && failure == nil; i++ {
			var theirs map[string][]byte
			if theirs, failure = recordsFor(holes[i]); failure == nil && len(theirs) > 0 {
				failure = s.repair(func(batch *pebble.Batch) error { return take(batch, &holes[i], theirs) })
			}
		}
		holes = slices.DeleteFunc(holes, func(h Hole) bool { return h.first > h.through })
	}
	return holes, failure
}

// fillStart is for a copy that ends or forks within the hole.
func (s *Shard) fillStart(batch *pebble.Batch, h *Hole, theirs map[string][]byte) error {
	end, err := s.sharedEnd(*h, theirs)
	if err != nil && !errors.Is(err, ErrRotten) {
		return err
	}
	if end > h.through {
		// If what follows the hole can be read, then fillEnd has found that the copy differs in spite of its IDs.
		if _, _, err := s.following(*h); !errors.Is(err, ErrRotten) {
			return err
		}
	}
	for ; h.first < end; h.first++ {
		key := s.recordKey(h.period, h.name, h.first)
		_ = batch.Set(key, theirs[string(key)], nil)
	}
	return nil
}

// sharedEnd returns the first seq whose record does not follow from the one before it, or has an ID that this copy lacks under its send key.
func (s *Shard) sharedEnd(h Hole, theirs map[string][]byte) (seq uint64, err error) {
	last, err := s.markAt(h.name, h.first-1)
	for seq = h.first; err == nil && seq <= h.through; seq++ {
		record, mark, missing := decodeRecord(theirs[string(s.recordKey(h.period, h.name, seq))])
		if missing != nil || record.Extend(last.Hash) != mark.Hash || !s.reaches(mark.ID) {
			break
		}
		var ids []byte
		ids, err = s.store.get(s.store.db, s.nameKey(apply.NameOfRecord(h.name, record)))
		if !hasID(ids, func(id chain.ID) bool { return id == mark.ID }) {
			break
		}
		last = mark
	}
	return seq, err
}

// following returns the record after a hole, or else nil and the head.
func (s *Shard) following(h Hole) (chain.Record, apply.Mark, error) {
	c, err := s.channel(s.store.db, h.name)
	if err == nil && h.through < c.head.ID.Seq() {
		return s.recordAt(h.name, h.through+1)
	}
	return nil, c.head, err
}

// fillEnd takes each record that the hash of the one after it vouches for.
func (s *Shard) fillEnd(batch *pebble.Batch, h *Hole, theirs map[string][]byte) error {
	next, nextMark, err := s.following(*h)
	if errors.Is(err, ErrRotten) {
		return nil
	}
	for ; err == nil && h.through >= h.first; h.through-- {
		key := s.recordKey(h.period, h.name, h.through)
		record, mark, missing := decodeRecord(theirs[string(key)])
		if missing != nil || !leadsTo(mark, next, nextMark) {
			break
		}
		_ = batch.Set(key, theirs[string(key)], nil)
		next, nextMark = record, mark
	}
	return err
}

// leadsTo reports whether a mark is that of the record before another, or without one, the head itself.
func leadsTo(mark apply.Mark, next chain.Record, nextMark apply.Mark) bool {
	if next == nil {
		return mark == nextMark
	}
	return next.Extend(mark.Hash) == nextMark.Hash
}
