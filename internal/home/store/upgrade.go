package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// upgrade takes format 2 to the current one. Format 2 had no batons, so it may have lost writes unnoticed, and a snapshot
// could undo a deletion. So all of it is audited, and its heads count only once the other seats have agreed with them.
func (s *Store) upgrade(m *netmap.Map) error {
	began := time.Now()
	if err := s.wantNone(kindBaton, kindBaton); err != nil {
		return err
	}
	if err := s.db.Set(labelKey, labelOnTheWay(2, m), pebble.Sync); err != nil {
		return err
	}
	s.events.logger.Info("checking every message before the data folder takes a new format", "to_format", Format)
	batch := s.db.NewBatch()
	defer batch.Close()
	for number := range uint32(len(s.parts)) {
		a := audit{Shard: s.shard(number), wait: unpaced, inherited: true}
		_, held, err := s.Holds(number)
		if err == nil && held {
			a.putUnproven(batch, true)
		}
		if err == nil {
			err = a.run(a.bounds(kindRecord))
		}
		if err != nil {
			return err
		}
	}
	// No baton would show the loss of a write-ahead log with the repairs.
	if err := s.db.Flush(); err != nil {
		return err
	}
	s.events.logger.Info("checked every message", "took", time.Since(began))
	if err := s.label(batch, 5, m); err != nil {
		return err
	}
	return s.stepUpFrom(5, m)
}

// stepsTo has, for each format from 6, what rewrites the format before it. A step can be cut short, and then runs again at the next start.
var stepsTo = map[byte][]func(*Store) error{
	6:  {harvestDeletions},
	7:  {countPosts},
	8:  {splitSets, dropHalfSpares},
	11: {refileDisplaced},
}

// labelOnTheWay returns the label of a store that this release has brought as far as a format.
func labelOnTheWay(format byte, m *netmap.Map) []byte {
	if format == Format {
		return labelOf(Format, m)
	}
	return append(labelOf(Format, m), format)
}

// stepUpFrom takes format 3 or a later one to the current one. Format 4 only lets a channel's state be longer, format 5 only adds spares, and formats 9, 10, 12 and 13 only new values.
func (s *Store) stepUpFrom(from byte, m *netmap.Map) error {
	for format := from; ; format++ {
		if err := s.db.Set(labelKey, labelOnTheWay(format, m), pebble.Sync); err != nil || format == Format {
			return err
		}
		for _, step := range stepsTo[format+1] {
			if err := step(s); err != nil {
				return err
			}
		}
	}
}

// label commits a batch that gives the store its first batons, and a format that has them.
func (s *Store) label(batch *pebble.Batch, format byte, m *netmap.Map) error {
	s.putFirstBatons(batch)
	_ = batch.Set(labelKey, labelOnTheWay(format, m), nil)
	return batch.Commit(pebble.Sync)
}

// wantNone checks that there are no keys of some kinds, which could only have been written after a label that is missing.
func (s *Store) wantNone(first, last byte) error {
	return s.scan(s.db, []byte{first}, []byte{last + 1}, func(_, _ []byte) (bool, error) {
		return false, damaged("its label is lost, and later writes are not")
	})
}
