package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Copy says how far the store's log of a shard goes, whether or not its seat runs.
func (s *Store) Copy(number uint32) (replica.Copy, error) {
	var hard savepb.Hard
	shard := &Shard{store: s, number: number}
	if err := shard.read(s.db, kindHard, &hard); err != nil || hard.Version == 0 {
		return replica.Copy{}, err
	}
	last := replica.Position{Term: hard.BaseTerm, Index: hard.BaseIndex}
	_, upper := shard.bounds(kindLog)
	entries, err := s.db.NewIter(&pebble.IterOptions{LowerBound: shard.logKey(last.Index + 1), UpperBound: upper})
	if err != nil {
		return replica.Copy{}, err
	}
	if entries.Last() {
		var value []byte
		if value, err = entries.ValueAndErr(); len(value) >= 8 {
			key := entries.Key()
			last = replica.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[len(key)-8:])}
		}
	}
	return replica.CopyOf(&hard, last), errors.Join(err, entries.Close())
}
