package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Format 1 kept records by channel alone, had no stretches, and ended a channel's state with the last
// seq deleted. The records are copied first, and one batch then makes the change. Until that the folder
// is still format 1, and a migration that was cut short starts again.
const (
	kindRecord1   = 'r' // name's length (1), name, seq (8) → as kindRecord
	channelBytes1 = 2*markBytes + 8
	copyBytes     = 1 << 20
)

// migrant is a channel whose records are being copied.
type migrant struct {
	channel
	shard *Shard
	name  string
	next  uint64
}

func (m *migrant) oldKey(seq uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(prefix(kindRecord1, m.shard.number, 0), m.name), seq)
}

func (s *Store) migrate(m *netmap.Map) error {
	migrants, err := s.findMigrants(m)
	if err != nil {
		return err
	}
	began, ctx := time.Now(), context.Background()
	s.events.logger.Info("migrating the data folder", "to_format", 2, "channels", len(migrants))
	if err := s.makeRoom(ctx); err != nil {
		return err
	}
	if err := s.copyRecords(migrants); err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, c := range migrants {
		c.shard.putChannel(batch, c.name, c.channel)
	}
	_ = batch.DeleteRange([]byte{kindRecord1}, []byte{kindRecord1 + 1}, nil)
	_ = batch.Set(labelKey, labelOf(2, m), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.events.logger.Info("migrated the data folder", "took", time.Since(began))
	return s.rewrite(ctx, []byte{kindRecord1}, []byte{kindRecord1 + 1})
}

// findMigrants also checks the number of shards, which format 1 did not store, against where the channels lie.
func (s *Store) findMigrants(m *netmap.Map) (migrants []*migrant, err error) {
	err = s.scan(s.db, []byte{kindChannel}, []byte{kindChannel + 1}, func(key, value []byte) (bool, error) {
		if len(key) < prefixBytes || len(value) != channelBytes1 {
			return false, damaged("a channel's state has %d bytes", len(value))
		}
		c := &migrant{shard: &Shard{store: s, number: shardOf(key)}, name: string(key[prefixBytes:])}
		if m.Home(c.name) != c.shard.number {
			return false, otherShards(fmt.Sprintf("it has channel %q in shard %d, which fits another number of shards", c.name, c.shard.number), m)
		}
		c.channel, _ = decodeChannel(value[:2*markBytes])
		c.next, migrants = c.gone.ID.Seq()+1, append(migrants, c)
		return true, nil
	})
	return migrants, err
}

// makeRoom removes what an earlier try has copied, and checks that the copy will fit.
func (s *Store) makeRoom(ctx context.Context) error {
	for _, kind := range []byte{kindStretch, kindRecord} {
		if err := s.db.DeleteRange([]byte{kind}, []byte{kind + 1}, pebble.NoSync); err != nil {
			return err
		}
	}
	if err := s.rewrite(ctx, []byte{kindRecord}, []byte{kindRecord + 1}); err != nil {
		return err
	}
	needed, err := s.db.EstimateDiskUsage([]byte{kindRecord1}, []byte{kindRecord1 + 1})
	if usage, unknown := s.folder.fs.GetDiskUsage(s.folder.dir); err == nil && unknown == nil && usage.AvailBytes < needed+needed/4 {
		return fmt.Errorf("its migration to format %d needs %d MB of free disk for a while, and %d MB are free",
			Format, (needed+needed/4)/1e6, usage.AvailBytes/1e6)
	}
	return s.events.check(err)
}

// copyRecords writes one period after the other, so that Pebble need not sort them.
func (s *Store) copyRecords(migrants []*migrant) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for due := (map[period][]*migrant{0: migrants}); len(due) > 0; {
		p := slices.Min(slices.Collect(maps.Keys(due)))
		for _, c := range due[p] {
			later, err := c.copyStretch(batch, p)
			if err != nil {
				return err
			}
			if later > p {
				due[later] = append(due[later], c)
			}
		}
		delete(due, p)
	}
	return batch.Commit(pebble.NoSync)
}

// copyStretch returns the next period in which the channel has records, or zero.
func (m *migrant) copyStretch(batch *pebble.Batch, p period) (later period, err error) {
	store, first := m.shard.store, m.next
	err = store.scan(store.db, m.oldKey(m.next), m.oldKey(m.head.ID.Seq()+1), func(_, value []byte) (bool, error) {
		_, mark, err := decodeRecord(value)
		if err != nil || mark.ID.Seq() != m.next {
			return false, damaged("channel %q lacks seq %d", m.name, m.next)
		}
		if its := periodOf(mark.ID.Stamp()); its > p {
			later = its
			return false, nil
		}
		if m.next++; mark.ID.Seq() == first {
			m.shard.putStretch(batch, m.name, stretch{p, first})
		}
		if _ = batch.Set(m.shard.keyOf(m.name, mark.ID), value, nil); batch.Len() < copyBytes {
			return true, nil
		}
		defer batch.Reset()
		return true, batch.Commit(pebble.NoSync)
	})
	return later, err
}
