package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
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
	b := blanks{Shard: s, unexplained: map[string][]chain.Stamp{}, firstText: map[string]chain.Stamp{}}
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
	noted, err := s.erasedBy()
	cutoff := noted.Or(b.cutoff())
	if err != nil || cutoff == noted {
		return err
	}
	return s.repair(func(batch *pebble.Batch) error {
		if cutoff.All != noted.All {
			_ = batch.Set(s.setKey(kindCursor, expiredCursor), expiredCursorAt(cutoff.All), nil)
		}
		return batch.Set(s.setKey(kindCursor, ownBegunCursor), cutoff.Bytes(), nil)
	})
}

// expiredCursorAt returns the value of an expiredCursor whose erasing has only been begun.
func expiredCursorAt(cutoff chain.Stamp) []byte {
	var cursor Place
	binary.BigEndian.PutUint64(cursor[:], uint64(cutoff))
	return cursor[:]
}

// blanks has, by channel, the stamps of a copy's blanked posts that no tombstone explains, and that of its first post with text.
type blanks struct {
	*Shard
	unexplained map[string][]chain.Stamp
	firstText   map[string]chain.Stamp
}

func (b *blanks) noteText(channel string, record chain.Record) error {
	if hasText(record) && record.Kind() == wire.Kind_KIND_POST {
		b.firstText[channel] = min(cmp.Or(b.firstText[channel], math.MaxUint64), record.ID().Stamp())
	}
	return nil
}

// cutoff takes all such posts that come before their channels' text. The retention that took them may be gone from the map,
// so each gets the widest scope that has no earlier text.
func (b *blanks) cutoff() (cutoff expiry.Cutoff) {
	textIn := map[expiry.Scope]chain.Stamp{}
	for channel, stamp := range b.firstText {
		for _, scope := range scopesOf(channel) {
			textIn[scope] = min(cmp.Or(textIn[scope], math.MaxUint64), stamp)
		}
	}
	expired := map[expiry.Scope]chain.Stamp{}
	for channel, stamps := range b.unexplained {
		scopes := scopesOf(channel)
		for _, stamp := range stamps {
			if i := slices.IndexFunc(scopes, func(s expiry.Scope) bool { return stamp < cmp.Or(textIn[s], math.MaxUint64) }); i >= 0 {
				expired[scopes[i]] = max(expired[scopes[i]], stamp+1)
			}
		}
	}
	for _, scope := range slices.SortedFunc(maps.Keys(expired), func(a, b expiry.Scope) int { return cmp.Compare(a.Name, b.Name) }) {
		if scope.Name == "" {
			cutoff.All = expired[scope]
		} else {
			cutoff.Own = cutoff.Own.With(scope, expired[scope])
		}
	}
	return cutoff
}

// scopesOf returns all that a channel is in, the widest first.
func scopesOf(channel string) (scopes []expiry.Scope) {
	for end := range channel {
		scopes = append(scopes, expiry.Scope{Name: channel[:end], Prefix: true})
	}
	return append(scopes, expiry.Scope{Name: channel, Prefix: true}, expiry.Scope{Name: channel})
}

func (b *blanks) take(channel string, record chain.Record) error {
	if wire.IsStateLog(channel) || !record.WasBlanked() {
		return b.noteText(channel, record)
	}
	name := apply.NameOfRecord(channel, record)
	own, ownErr := b.Tombstones(name)
	erasures, err := b.Tombstones(apply.Name{User: name.User})
	if !covered(slices.Concat(own, erasures), record) {
		b.unexplained[channel] = append(b.unexplained[channel], record.ID().Stamp())
	}
	return cmp.Or(ownErr, err)
}
