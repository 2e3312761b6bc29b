package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A hole can have records that are sound, and that Pebble does not reach: between two bad blocks, or behind a damaged index.

// holeSet finds keys in holes.
type holeSet map[string][]Hole

func setOf(holes []Hole) holeSet {
	set := holeSet{}
	for _, h := range holes {
		set[h.name] = append(set[h.name], h)
	}
	return set
}

func (set holeSet) has(shard uint32, key []byte) bool {
	p, name, seq, err := parseRecordKey(key)
	return err == nil && key[0] == kindRecord && shardOf(key) == shard &&
		slices.ContainsFunc(set[name], func(h Hole) bool { return h.period == p && h.first <= seq && seq <= h.through })
}

// lacks is has for a place, in whichever period.
func (set holeSet) lacks(at slot) bool {
	return slices.ContainsFunc(set[at.channel], func(h Hole) bool { return h.first <= at.seq && at.seq <= h.through })
}

// deletedRanges are writes that delete a range.
type deletedRanges []rawfile.Write

func (all deletedRanges) hide(w rawfile.Write) bool {
	return slices.ContainsFunc(all, func(span rawfile.Write) bool {
		return w.Number < span.Number && bytes.Compare(span.Key, w.Key) <= 0 && bytes.Compare(w.Key, span.Value) < 0
	})
}

func kept(w rawfile.Write) rawfile.Write {
	w.Key, w.Value = slices.Clone(w.Key), slices.Clone(w.Value)
	return w
}

// rescue writes again what the database's own files have of a Rot's holes, and returns what is left. It needs changing.
func (s *Shard) rescue(ctx context.Context, rot Rot, holes []Hole) (left []Hole, err error) {
	if len(holes) == 0 {
		return nil, nil
	}
	newest, deleted, err := s.writesIn(ctx, rot, setOf(holes))
	if err != nil {
		return nil, err
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	for _, h := range holes {
		for seq, goesOn := h.first, false; seq <= h.through; seq++ {
			w, found := newest[string(s.recordKey(h.period, h.name, seq))]
			found = found && w.Op == rawfile.Set && !deleted.hide(w) && len(w.Value) > len(gap)
			switch {
			case found:
				err = cmp.Or(err, s.putRescued(batch, w))
			case goesOn:
				left[len(left)-1].through = seq
			default:
				left = append(left, Hole{leg{h.name, h.period, seq, seq}})
			}
			goesOn = !found
		}
	}
	if err != nil {
		return nil, err
	}
	return left, s.commitState(batch, pebble.NoSync)
}

// putRescued erases a message that has been deleted, since the damage may have taken the write that did so.
func (s *Shard) putRescued(batch *pebble.Batch, w rawfile.Write) error {
	record, mark, err := decodeRecord(w.Value)
	if err != nil {
		return err
	}
	tombstones, err := s.tombstonesAt(mark.ID.Stamp())
	if covered(tombstones, record) {
		record = chain.AppendErased(nil, record)
	}
	put(batch, w.Key, mark.Hash[:], record)
	if errors.Is(err, ErrRotten) {
		return nil // The audit that follows every mending carries deletions out too.
	}
	return err
}

// writesIn returns the newest write of each key in some holes. It fails if a compaction replaces a table meanwhile.
func (s *Shard) writesIn(ctx context.Context, rot Rot, holes holeSet) (newest map[string]rawfile.Write, deleted deletedRanges, err error) {
	if err := s.store.db.Flush(); err != nil {
		return nil, nil, err
	}
	newest = map[string]rawfile.Write{}
	tables, err := s.store.tablesIn(rot.Lower, rot.Upper)
	for _, table := range tables {
		own := rangeOf(table)
		err = cmp.Or(err, ctx.Err(), s.store.readFile(s.store.pathOf(table), func(w rawfile.Write) error {
			// A table that was taken in has its number only in the manifest, and one that was cut hides the rest of its file.
			w.Number = max(w.Number, uint64(table.SmallestSeqNum))
			if w.Op == rawfile.DeleteRange {
				w.Key, w.Value = slices.MaxFunc([][]byte{w.Key, own.Lower}, bytes.Compare), slices.MinFunc([][]byte{w.Value, own.Upper}, bytes.Compare)
				deleted = append(deleted, kept(w))
			} else if holes.has(s.number, w.Key) && (own.spans(w.Key) || bytes.Equal(own.Lower, w.Key)) && w.Number >= newest[string(w.Key)].Number {
				newest[string(w.Key)] = kept(w)
			}
			return nil
		}))
	}
	return newest, deleted, err
}

// FillFromAsides is Fill from the folders of damaged data. A table that could not be read when it was cut out may be readable now.
func (s *Shard) FillFromAsides(ctx context.Context, m *netmap.Map, holes []Hole) ([]Hole, error) {
	if len(holes) == 0 {
		return nil, nil
	}
	theirs, err := s.offersInAsides(ctx, m, holes)
	if err != nil {
		return nil, err
	}
	return s.fill(holes, func(Hole) (*offers, error) { return theirs, nil })
}

func (s *Shard) offersInAsides(ctx context.Context, m *netmap.Map, holes []Hole) (*offers, error) {
	paths, _, err := s.store.folder.listAsides(m)
	if err != nil {
		return nil, err
	}
	theirs := s.newOffers(holes...)
	return theirs, s.store.readAsides(ctx, paths, func(w rawfile.Write) error {
		if w.Op == rawfile.Set && isIntact(w.Value) {
			theirs.add(w.Key, w.Value)
		}
		return nil
	})
}
