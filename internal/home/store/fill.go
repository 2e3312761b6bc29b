package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Fill takes what another copy has of some holes, and returns what is left of them.
func (s *Shard) Fill(holes []Hole, fetch Fetch) ([]Hole, error) {
	return s.fill(holes, func(h Hole) (*offers, error) {
		theirs := s.newOffers(h)
		return theirs, theirs.borrow(fetch, s.spanOf(h))
	})
}

func (s *Shard) spanOf(h Hole) Rot {
	return Rot{s.number, s.recordKey(h.period, h.name, h.first), s.recordKey(h.period, h.name, h.through+1)}
}

// fill shortens holes from both ends, and returns what is left. What it writes hides the damaged table from a read of that key.
// Each pass goes in the direction in which one record vouches for the next.
func (s *Shard) fill(holes []Hole, recordsFor func(Hole) (*offers, error)) ([]Hole, error) {
	holes = slices.Clone(holes)
	var failure error
	for _, take := range []func(*pebble.Batch, *Hole, *offers) error{s.fillEnd, s.fillStart} {
		slices.Reverse(holes)
		for i := 0; i < len(holes) && failure == nil; i++ {
			var theirs *offers
			if theirs, failure = recordsFor(holes[i]); failure == nil && len(theirs.values) > 0 {
				failure = s.repair(func(batch *pebble.Batch) error { return take(batch, &holes[i], theirs) })
			}
		}
		holes = slices.DeleteFunc(holes, func(h Hole) bool { return h.first > h.through })
	}
	return holes, failure
}

// fillStart is for a copy that ends or forks within the hole.
func (s *Shard) fillStart(batch *pebble.Batch, h *Hole, theirs *offers) error {
	shared, err := s.sharedStart(*h, theirs)
	if err != nil && !errors.Is(err, ErrRotten) {
		return err
	}
	if h.first+uint64(len(shared)) > h.through {
		// If what follows the hole can be read, then fillEnd has found that the copy differs in spite of its IDs.
		if _, _, err := s.following(*h); !errors.Is(err, ErrRotten) {
			return err
		}
	}
	for _, mark := range shared {
		record, _ := theirs.find(slot{h.name, h.first}, func(_ chain.Record, other apply.Mark) bool { return other == mark })
		put(batch, s.keyOf(h.name, mark.ID), mark.Hash[:], record)
		h.first++
	}
	return nil
}

// sharedStart returns marks up to the first record that does not follow from the one before it, or has an ID that this copy lacks under its send key.
func (s *Shard) sharedStart(h Hole, theirs *offers) (shared []apply.Mark, err error) {
	last, err := s.markAt(h.name, h.first-1)
	for seq := h.first; err == nil && seq <= h.through; seq++ {
		record, mark := theirs.find(slot{h.name, seq}, func(record chain.Record, mark apply.Mark) bool {
			if err != nil || record.Extend(last.Hash) != mark.Hash || !s.reaches(mark.ID) {
				return false
			}
			var ids []byte
			ids, err = s.store.get(s.store.db, s.nameKey(apply.NameOfRecord(h.name, record)))
			return hasID(ids, func(id chain.ID) bool { return id == mark.ID })
		})
		if record == nil {
			break
		}
		shared, last = append(shared, mark), mark
	}
	return shared, err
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
func (s *Shard) fillEnd(batch *pebble.Batch, h *Hole, theirs *offers) error {
	next, nextMark, err := s.following(*h)
	if errors.Is(err, ErrRotten) {
		return nil
	}
	for ; err == nil && h.through >= h.first; h.through-- {
		record, mark := theirs.find(slot{h.name, h.through}, func(_ chain.Record, mark apply.Mark) bool { return leadsTo(mark, next, nextMark) })
		if record == nil {
			break
		}
		put(batch, s.keyOf(h.name, mark.ID), mark.Hash[:], record)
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
