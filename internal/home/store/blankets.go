package store

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Blankets collects the tombstones that reach records which they do not name. An erasure reaches all of its user's
// earlier posts and values, and a clearing all of its entry's earlier values.
type Blankets struct {
	shard     *Shard
	erasures  map[string][]apply.Tombstone
	clearings map[string][]apply.Tombstone
}

// Blankets returns an empty collection.
func (s *Shard) Blankets() Blankets {
	return Blankets{s, map[string][]apply.Tombstone{}, map[string][]apply.Tombstone{}}
}

// AddErased adds a tombstone for each post of the copy that one of some erasures covers.
func (s *Shard) AddErased(ctx context.Context, erasures []apply.Tombstone) error {
	b := s.Blankets()
	if err := b.Take(erasures...); err != nil {
		return err
	}
	return b.AddReached(ctx)
}

// Take keeps the erasures, and the clearings that the copy lacks.
func (b Blankets) Take(tombstones ...apply.Tombstone) error {
	for _, t := range tombstones {
		if t.IsErasure() {
			b.erasures[t.Name().User] = append(b.erasures[t.Name().User], t)
		}
		if !t.IsClearing() {
			continue
		}
		saved, err := readable{b.shard}.Find(apply.Name{Channel: t.Channel, ID: t.Deletion.ID()})
		if err != nil {
			return err
		}
		if saved == nil {
			entry := b.entryOf(t.Channel, t.Message)
			b.clearings[entry] = append(b.clearings[entry], t)
		}
	}
	return nil
}

func (b Blankets) entryOf(log string, value chain.Record) string {
	slot, _ := keyed.SlotOfRecord(value)
	return string(b.shard.slotKey(log, slot))
}

// AddReached adds a tombstone for each record of the copy that a blanket reaches. That takes a pass through the state logs,
// and for an erasure through the messages too.
func (b Blankets) AddReached(ctx context.Context) error {
	if len(b.erasures)+len(b.clearings) == 0 {
		return nil
	}
	s := b.shard
	s.changing.Lock()
	ends := s.progress.GetEnds()
	postponed, readErr := s.readPostponements(s.store.db)
	runs, err := s.unapplied(math.MaxUint32)
	s.changing.Unlock()
	if err = cmp.Or(err, readErr); err != nil {
		return err
	}
	visit := func(channel string, record chain.Record) error {
		return b.addIfReached(channel, record, func(id chain.ID) chain.ID { return asLogged(id, ends, postponed) })
	}
	first := statePeriods
	if len(b.erasures) > 0 {
		first = 0
	}
	err = s.eachRecord(ctx, first, visit)
	for _, added := range runs {
		for seq := added.Run.After() + 1; err == nil && seq <= added.Run.Through(); seq++ {
			err = visit(added.Channel, added.Run.Record(seq))
		}
	}
	return err
}

func (b Blankets) addIfReached(channel string, record chain.Record, logged func(chain.ID) chain.ID) error {
	var erasures, clearings []apply.Tombstone
	if !keyed.IsShared(record) {
		erasures = b.erasures[string(record.User())]
	}
	if record.Kind() == wire.Kind_KIND_STATE && !keyed.IsClearing(record) {
		clearings = b.clearings[b.entryOf(channel, record)]
	}
	if !hasText(record) || len(erasures)+len(clearings) == 0 {
		return nil
	}
	ids, err := b.shard.idsOfWrite(channel, record)
	for _, id := range ids {
		if slices.ContainsFunc(erasures, func(t apply.Tombstone) bool { return t.Reaches(logged(id)) }) {
			return Deletions{b.shard}.Add(apply.NewTombstone(channel, record, nil))
		}
		for _, t := range slices.Backward(clearings) {
			if t.ClearedAfter(id, logged(id)) {
				return Deletions{b.shard}.Add(apply.NewValueTombstone(channel, record, t.Deletion.ID(), apply.Cleared))
			}
		}
	}
	return unlessRotten(err)
}

// idsOfWrite returns a record's ID, and those of the values of which it is a copy, for as long as their tombstones last.
func (s *Shard) idsOfWrite(channel string, record chain.Record) ([]chain.ID, error) {
	ids := []chain.ID{record.ID()}
	if !wire.IsStateLog(channel) {
		return ids, nil
	}
	known, err := s.Tombstones(apply.NameOfRecord(channel, record))
	for _, t := range known {
		if apply.IsCopy(record, t.Message) {
			ids = append(ids, t.Message.ID())
		}
	}
	return ids, err
}
