package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The purge of a damaged-N folder blanks a post because it has a tombstone, or because it has expired, and does not note which.
// In a copy that is recovered from there, a blanked post without a tombstone has therefore expired, and so has all before it.

// noteBlankedAsExpired takes a survivor's erased posts that lack a deletion. It stops short of any post that still has its text,
// so a tombstone that has been lost can cost no message.
func (s *Shard) noteBlankedAsExpired(ctx context.Context, erased map[Post]apply.Tombstone) error {
	s.changing.Lock()
	runs, err := s.unapplied(math.MaxUint32)
	s.changing.Unlock()
	b := blanks{Shard: s, firstText: math.MaxUint64}
	for _, t := range erased {
		err = cmp.Or(err, b.take(t.Channel, t.Message))
	}
	for _, added := range runs {
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			err = cmp.Or(err, b.take(added.Channel, added.Run.Record(seq)))
		}
	}
	if err != nil || len(b.unexplained) == 0 {
		return err
	}
	if err := s.eachRecord(ctx, b.noteText); err != nil {
		return err
	}
	noted, err := s.expiredBefore()
	cutoff := noted
	for _, stamp := range b.unexplained {
		if stamp < b.firstText {
			cutoff = max(cutoff, stamp+1)
		}
	}
	if err != nil || cutoff == noted {
		return err
	}
	return s.repair(func(batch *pebble.Batch) error {
		return batch.Set(s.setKey(kindCursor, expiredCursor), expiredCursorAt(cutoff), nil)
	})
}

// expiredCursorAt returns the value of an expiredCursor whose erasing has only been begun.
func expiredCursorAt(cutoff chain.Stamp) []byte {
	var cursor Place
	binary.BigEndian.PutUint64(cursor[:], uint64(cutoff))
	return cursor[:]
}

// blanks has the stamps of a copy's blanked posts that no tombstone explains, and that of its first post with text.
type blanks struct {
	*Shard
	unexplained []chain.Stamp
	firstText   chain.Stamp
}

func (b *blanks) noteText(_ string, record chain.Record) error {
	if hasText(record) && record.Kind() == wire.Kind_KIND_POST {
		b.firstText = min(b.firstText, record.ID().Stamp())
	}
	return nil
}

func (b *blanks) take(channel string, record chain.Record) error {
	if wire.IsStateLog(channel) || !record.WasBlanked() {
		return b.noteText(channel, record)
	}
	name := apply.NameOfRecord(channel, record)
	own, ownErr := b.Tombstones(name)
	erasures, err := b.Tombstones(apply.Name{User: name.User})
	if !covered(slices.Concat(own, erasures), record) {
		b.unexplained = append(b.unexplained, record.ID().Stamp())
	}
	return cmp.Or(ownErr, err)
}
