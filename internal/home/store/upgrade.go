package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// upgrade takes format 2 to the current one. Format 2 had no batons, so it may have lost writes unnoticed, and a snapshot
// could undo a deletion. So all of it is audited, and its heads count only once the other seats have agreed with them.
// The repairs are valid in format 2, and one batch then makes the change.
func (s *Store) upgrade(m *netmap.Map) error {
	began := time.Now()
	if err := s.wantNone(kindBaton, kindBaton); err != nil {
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
	return s.label(batch, m)
}

// label commits a batch that makes the store one of the current format.
func (s *Store) label(batch *pebble.Batch, m *netmap.Map) error {
	s.putFirstBatons(batch)
	_ = batch.Set(labelKey, labelOf(Format, m), nil)
	return batch.Commit(pebble.Sync)
}

// wantNone checks that there are no keys of some kinds, which could only have been written after a label that is missing.
func (s *Store) wantNone(first, last byte) error {
	return s.scan(s.db, []byte{first}, []byte{last + 1}, func(_, _ []byte) (bool, error) {
		return false, damaged("its label is lost, and later writes are not")
	})
}
