package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// sweepSteps bounds the channels and records that one Sweep visits, since Apply waits behind it.
const sweepSteps = 1000

// Sweep deletes some of the messages from before the logged cutoff, going through the channels by
// name. It starts at from, and returns where to go on, or "" at the end.
func (s *Shard) Sweep(from string) (next string, err error) {
	s.staging.Lock()
	defer s.staging.Unlock()
	batch := s.store.db.NewBatch()
	defer batch.Close()
	_, upper := s.bounds(kindChannel)
	steps := 0
	err = s.store.scan(s.store.db, s.channelKey(from), upper, func(key, value []byte) (bool, error) {
		name := string(key[prefixBytes:])
		c, err := decodeChannel(value)
		if err == nil {
			err = s.sweepChannel(batch, name, c, &steps)
		}
		if steps++; steps > sweepSteps {
			next = name
		}
		return next == "", err
	})
	if err != nil {
		return "", err
	}
	return next, batch.Commit(pebble.NoSync)
}

func (s *Shard) sweepChannel(batch *pebble.Batch, name string, c channel, steps *int) error {
	if c.swept == c.head.ID.Seq() {
		return nil
	}
	before := c
	err := s.store.scan(s.store.db, s.recordKey(name, c.swept+1), s.recordKey(name, c.head.ID.Seq()+1), func(key, value []byte) (bool, error) {
		record, mark, err := decodeRecord(value)
		if err != nil || !s.expired(mark.ID) {
			return false, err
		}
		if c.swept = mark.ID.Seq(); c.swept > c.gone.ID.Seq() {
			c.gone = mark
		}
		_ = batch.DeleteSized(key, uint32(len(value)), nil)
		*steps++
		return *steps < sweepSteps, s.forgetName(batch, s.nameKey(nameOf(name, record)))
	})
	if c != before {
		delete(s.grown, name)
		_ = batch.Set(s.channelKey(name), c.encode(), nil)
	}
	return err
}

// forgetName leaves a send key alone if it has been used again since.
func (s *Shard) forgetName(batch *pebble.Batch, key []byte) error {
	ids, err := s.store.get(s.store.db, key)
	if err != nil {
		return err
	}
	for raw := range slices.Chunk(ids, idBytes) {
		if !s.expired(chain.IDFromBytes(raw)) {
			return nil
		}
	}
	return batch.Delete(key, nil)
}

func (s *Shard) expired(id chain.ID) bool { return id.Stamp() < chain.Stamp(s.progress.Cutoff) }

// Reclaim frees the room of swept messages, for as long as the disk is low. Pebble does that by
// itself only as new writes come in, and low disks refuse them. It goes a table at a time, since a
// compaction holds on to its input until it ends.
func (s *Shard) Reclaim(ctx context.Context) error {
	from, upper := s.bounds(kindRecord)
	levels, err := s.store.db.SSTables(pebble.WithKeyRangeFilter(from, upper))
	if err != nil {
		return err
	}
	ends := [][]byte{upper}
	for _, table := range slices.Concat(levels...) {
		if end := table.Largest.UserKey; bytes.Compare(end, from) > 0 && bytes.Compare(end, upper) < 0 {
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	for _, end := range slices.CompactFunc(ends, bytes.Equal) {
		if s.store.folder.Space() != savepb.Space_SPACE_LOW {
			return nil
		}
		if err := s.store.db.Compact(ctx, from, end, false); err != nil {
			return s.store.events.check(err)
		}
		from = end
	}
	return nil
}
