package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Holds reports whether the store has anything of a shard, and of which epoch.
func (s *Store) Holds(number uint32) (epoch uint32, held bool, err error) {
	var hard savepb.Hard
	err = (&Shard{store: s, number: number}).read(s.db, kindHard, &hard)
	return hard.Epoch, hard.Version > 0, err
}

// Discard deletes all of a shard whose seat does not run.
func (s *Store) Discard(number uint32) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	shard := s.shard(number)
	shard.changing.Lock()
	defer shard.changing.Unlock()
	shard.clearMessages(batch)
	shard.clear(batch, kindGaps, kindHard, kindLog, kindProgress)
	return shard.commitState(batch, pebble.Sync)
}
