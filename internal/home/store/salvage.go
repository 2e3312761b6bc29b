package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// No seat is cleared while a force waits for its survivor, so none can vouch for a mending. The survivor keeps what
// it can read of a damaged table, and takes the rest from any copy whose hashes lead to its own. Nothing may
// be applied meanwhile.

// Hole is records of one channel and period, of which at least the first and the last cannot be read.
type Hole struct{ leg }

// CheckTables reads at full speed every table that the shard needs, and returns those of its own that are damaged.
func (s *Shard) CheckTables(ctx context.Context) ([]Rot, error) {
	if err := errors.Join(s.endRefill(), s.store.db.Flush()); err != nil {
		return nil, err
	}
	tables, err := s.store.listTables()
	for _, table := range tables {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		if _, known := s.store.events.rotten.Load(fileOf(table)); known || mendable(first, last) && shardOf(first) != s.number {
			continue
		}
		if err := s.store.scrubTable(table, untilDone(ctx)); err != nil && !errors.Is(err, ErrRotten) {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	return s.Rots()
}

// Rots lists the shard's tables that are known to be damaged.
func (s *Shard) Rots() ([]Rot, error) {
	rots, err := s.store.Rots()
	return slices.DeleteFunc(rots, func(rot Rot) bool { return rot.Shard != s.number }), err
}

// HasRecords reports whether the range is one of records, and not of send keys or tombstones.
func (r Rot) HasRecords() bool { return r.Lower[0] == kindRecord }

// legsIn lists the records that count or are staged in a range of keys.
func (s *Shard) legsIn(rot Rot) (legs []leg, err error) {
	now, err := s.freeze()
	if err != nil {
		return nil, err
	}
	defer now.close()
	all, err := s.allLegs(now)
	staged, stagedErr := s.stagedLegs(now)
	all, err = append(all, staged...), cmp.Or(err, stagedErr)
	slices.SortStableFunc(all, compareLegs)
	for _, l := range all {
		from := func(bound []byte) uint64 {
			return l.first + uint64(sort.Search(int(l.through+1-l.first), func(i int) bool {
				return bytes.Compare(s.recordKey(l.period, l.name, l.first+uint64(i)), bound) >= 0
			}))
		}
		if first, end := from(rot.Lower), from(rot.Upper); first < end {
			c, err := s.channel(now, l.name)
			if err != nil {
				return nil, err
			}
			legs = append(legs, leg{l.name, l.period, max(first, c.gone.ID.Seq()+1), end - 1})
		}
	}
	return legs, err
}

func (s *Shard) stagedLegs(now moment) (legs []leg, err error) {
	err = s.eachChannel(now, func(name string, c channel) error {
		if c.staged.ID.IsZero() {
			return nil
		}
		var stretches []stretch
		err := s.store.scan(now, s.stretchKey(name, periodOf(c.head.ID.Stamp())), s.stretchKey(name, everyPeriod), func(key, value []byte) (bool, error) {
			stretches = append(stretches, stretch{period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])), binary.BigEndian.Uint64(value)})
			return true, nil
		})
		end := c.staged.ID.Seq()
		for _, st := range slices.Backward(stretches) {
			if first := max(st.first, c.head.ID.Seq()+1); first <= end {
				legs, end = append(legs, leg{name, st.period, first, end}), first-1
			}
		}
		return err
	})
	return legs, err
}

// Holes finds what cannot be read of some damaged tables.
func (s *Shard) Holes(ctx context.Context, rots []Rot) ([]Hole, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.holes(ctx, rots)
}

func (s *Shard) holes(ctx context.Context, rots []Rot) (holes []Hole, err error) {
	for _, rot := range joined(rots) {
		suspect, err := s.unreached(ctx, rot)
		if err == nil {
			suspect, err = s.rescue(ctx, rot, suspect)
		}
		if err != nil {
			return nil, err
		}
		holes = append(holes, suspect...)
	}
	return holes, nil
}

// unreached looks at each stretch from both ends, and not between two failures, since a read that fails can take Pebble a second.
func (s *Shard) unreached(ctx context.Context, rot Rot) (holes []Hole, err error) {
	legs, err := s.legsIn(rot)
	for _, l := range legs {
		readable := func(seq uint64) bool {
			_, failure := s.store.get(s.store.db, s.recordKey(l.period, l.name, seq))
			if !errors.Is(failure, ErrRotten) {
				err = cmp.Or(err, failure, ctx.Err())
			}
			return failure == nil && err == nil
		}
		for l.first <= l.through && readable(l.first) {
			l.first++
		}
		for l.first < l.through && readable(l.through) {
			l.through--
		}
		if err != nil {
			return nil, err
		} else if l.first <= l.through {
			holes = append(holes, Hole{l})
		}
	}
	return holes, err
}

// joined returns the ranges of records in order, with those that overlap as one.
func joined(rots []Rot) (ranges []Rot) {
	for _, rot := range slices.SortedFunc(slices.Values(rots), func(a, b Rot) int { return bytes.Compare(a.Lower, b.Lower) }) {
		switch last := len(ranges) - 1; {
		case !rot.HasRecords():
		case last < 0 || bytes.Compare(ranges[last].Upper, rot.Lower) < 0:
			ranges = append(ranges, rot)
		case bytes.Compare(ranges[last].Upper, rot.Upper) < 0:
			ranges[last].Upper = rot.Upper
		}
	}
	return ranges
}

// recordAt reads one record without an iterator, which would also open the blocks beside it.
func (s *Shard) recordAt(name string, seq uint64) (chain.Record, apply.Mark, error) {
	var p period
	if err := s.eachStretchFrom(s.store.db, name, seq, func(st stretch, _ uint64) bool { p = st.period; return false }); err != nil {
		return nil, apply.Mark{}, err
	}
	value, err := s.store.get(s.store.db, s.recordKey(p, name, seq))
	if err != nil {
		return nil, apply.Mark{}, err
	}
	return decodeRecord(value)
}

// Rewrite replaces a Rot that has no holes by the records that it holds. It drops send keys and tombstones, which Prove restores.
func (s *Shard) Rewrite(ctx context.Context, rot Rot) error {
	return s.Mend(ctx, rot, func(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		if err := s.sendOwn(ctx, span, nil, take); err != nil {
			return nil, err
		}
		return s.tips, nil
	})
}

// sendOwn passes take the records in a range, with gaps for some holes.
func (s *Shard) sendOwn(ctx context.Context, span Rot, holes []Hole, take func(*savepb.Pairs) error) error {
	lacking := setOf(holes)
	legs, err := s.legsIn(span)
	for _, l := range legs {
		for seq := l.first; err == nil && seq <= l.through; seq++ {
			key, value := s.recordKey(l.period, l.name, seq), gap
			if !lacking.has(s.number, key) {
				value, err = s.store.get(s.store.db, key)
			}
			if value != nil {
				err = errors.Join(take(&savepb.Pairs{Keys: [][]byte{key}, Values: [][]byte{value}}), ctx.Err())
			}
		}
	}
	return err
}

// Prove audits a copy that an epoch is to begin from. Its chains are whole afterwards, unless there are Rots.
func (s *Shard) Prove(ctx context.Context) error {
	a := audit{Shard: s, wait: untilDone(ctx), inherited: true, erased: map[Post]apply.Tombstone{}}
	if err := errors.Join(s.checkHasHeads(), a.run(s.bounds(kindRecord))); err != nil {
		return err
	}
	if err := s.noteBlankedAsExpired(ctx, a.erased); err != nil {
		return err
	}
	return s.addUndeleted(a.erased)
}

// checkHasHeads finds a copy from a spare that had lost its table of heads, and whose note is too old to list that.
func (s *Shard) checkHasHeads() error {
	hasHeads := false
	err := s.eachChannelAfter(s.store.db, "", func(string, channel) (bool, error) { hasHeads = true; return false, nil })
	if err != nil || hasHeads {
		return err
	}
	lower, upper := s.bounds(kindStretch)
	return s.store.scan(s.store.db, lower, upper, func(_, _ []byte) (bool, error) {
		return false, damaged("shard %d has messages, and no channel that they belong to", s.number)
	})
}

// Renew replaces a Rot by this seat's own content, if no read of that meets the damage: as when all the table's keys are deleted.
func (s *Shard) Renew(ctx context.Context, rot Rot) error {
	own := func(span Rot, take func(*savepb.Pairs) error) error {
		view, err := s.View()
		if err != nil {
			return err
		}
		defer view.Close()
		return view.Range(span.Lower, span.Upper, take)
	}
	// The state need not stand still for a failure.
	if err := own(rot, func(*savepb.Pairs) error { return ctx.Err() }); err != nil {
		return err
	}
	return s.Mend(ctx, rot, func(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		if err := own(span, take); err != nil {
			return nil, err
		}
		return s.tips, nil
	})
}

// tips is the marks of a seat that mends itself, and so has all that it needs.
func (s *Shard) tips(take func([]*savepb.Mark) error) error {
	var page []*savepb.Mark
	err := s.eachChannel(s.store.db, func(name string, c channel) (err error) {
		if page = append(page, channel{head: c.tip(), gone: c.gone}.mark(name)); len(page) == MarksPerPage {
			err, page = take(page), nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return take(page)
}
