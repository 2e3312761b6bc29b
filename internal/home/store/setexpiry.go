package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Expire lets go of some tombstones whose messages lie before a cutoff, and reports whether there may be more.
func (d Deletions) Expire(cutoff chain.Stamp) (more bool, err error) {
	next, err := d.expireSome(d.shard.byStampKey(0), cutoff, "", func(t apply.Tombstone) bool { return t.Expiry() < cutoff })
	return next != nil, err
}

// ExpireValues lets go of the tombstones of the values that ended before a horizon. It reads past those of all deleted messages.
func (d Deletions) ExpireValues(ctx context.Context, horizon chain.Stamp) (err error) {
	for next := d.shard.byStampKey(0); horizon > 0 && next != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		next, err = d.expireSome(next, horizon, stateNamesPrefix, func(t apply.Tombstone) bool { return t.EndedBefore(horizon) })
	}
	return err
}

// expireSome looks under the hashes with a prefix, and returns the key at which to go on, or nil.
func (d Deletions) expireSome(from []byte, before chain.Stamp, hashPrefix string, expired func(apply.Tombstone) bool) (next []byte, err error) {
	s := d.shard
	var keys, hashes [][]byte
	err = s.store.scan(s.store.db, from, s.byStampKey(before), func(key, hash []byte) (bool, error) {
		if len(keys) == sweepSteps {
			next = slices.Clone(key)
		} else if bytes.HasPrefix(hash, []byte(hashPrefix)) {
			keys, hashes = append(keys, slices.Clone(key)), append(hashes, slices.Clone(hash))
		}
		return next == nil, nil
	})
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	hasAside := s.store.folder.hasAside()
	return next, s.repair(func(batch *pebble.Batch) error {
		ends, err := s.store.setEnds(s.bounds(kindByPlace))
		for i := 0; err == nil && i < len(keys); i++ {
			var spared []apply.Tombstone
			spared, err = s.expireUnder(batch, s.setKey(kindTombstone, hashes[i]), expired, hasAside)
			// The last place stays, since every cursor that is up to date names it.
			if Place(keys[i][prefixBytes+8:]) != ends[s.number] {
				s.expirePlace(batch, keys[i], hashes[i], spared, before)
			}
		}
		return err
	})
}

// expirePlace takes a key by stamp. That of a spared tombstone comes up again after whole key lives, which shows whose it is.
func (s *Shard) expirePlace(batch *pebble.Batch, key, hash []byte, spared []apply.Tombstone, before chain.Stamp) {
	due, place := chain.Stamp(binary.BigEndian.Uint64(key[prefixBytes:])), key[prefixBytes+8:]
	life, _ := chain.StampsIn(keyed.KeyLife.Milliseconds())
	_ = batch.Delete(key, nil)
	if slices.ContainsFunc(spared, func(t apply.Tombstone) bool { return t.Expiry()%life == due%life }) {
		_ = batch.Set(append(s.byStampKey(due+((before-due)/life+1)*life), place...), hash, nil)
	} else {
		_ = batch.Delete(s.setKey(kindByPlace, place), nil)
	}
}

// datesCopy reports whether a tombstone, of all under its name, has the first time of a value that is still stored as a copy.
// Nothing else shows that a late erasure came after that value.
func (s *Shard) datesCopy(t apply.Tombstone, all []apply.Tombstone) bool {
	if slices.ContainsFunc(all, func(other apply.Tombstone) bool { return other.LivesOn() && apply.IsCopy(t.Message, other.Message) }) {
		return false
	}
	latest, err := s.Find(t.Name())
	return err != nil || latest != nil && hasText(latest) && apply.IsCopy(latest, t.Message)
}

// expireUnder returns the expired tombstones that it spares, which are of copied values. Damaged data needs all of those:
// its records are looked up by stamp, and only they lead from there to the end of the last copy.
func (s *Shard) expireUnder(batch *pebble.Batch, key []byte, expired func(apply.Tombstone) bool, hasAside bool) (spared []apply.Tombstone, err error) {
	all, err := s.tombstonesUnder(key)
	var kept []apply.Tombstone
	for _, t := range all {
		if !expired(t) {
			kept = append(kept, t)
		} else if t.LivesOn() && (hasAside || s.datesCopy(t, all)) {
			kept, spared = append(kept, t), append(spared, t)
		}
	}
	for _, t := range all {
		if wire.IsStateLog(t.Channel) && !slices.ContainsFunc(kept, func(other apply.Tombstone) bool { return other.Stamp() == t.Stamp() }) {
			_ = batch.Delete(s.valueStampKey(t), nil)
		}
	}
	switch len(kept) {
	case len(all):
		return spared, err
	case 0:
		return nil, batch.Delete(key, nil)
	default:
		return spared, batch.Set(key, savepb.Encode(apply.EncodeTombstones(kept...)), nil)
	}
}
