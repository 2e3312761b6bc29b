package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// A shard's set of tombstones is no part of its copy. No discard, spare or snapshot touches it, and
// a store can have one for a shard of which it has nothing else.

// tombstonesPerPage make about 300 KB.
const tombstonesPerPage = 1024

// Deletions is the set of one shard, whether or not its seat runs.
type Deletions struct{ shard *Shard }

// Deletions returns a shard's set.
func (s *Store) Deletions(number uint32) Deletions { return Deletions{s.shard(number)} }

func (s *Shard) setKey(kind byte, rest ...[]byte) []byte {
	return append(prefix(kind, s.number, 32), slices.Concat(rest...)...)
}

// tombstonePair returns a key that depends on all of the tombstone, so that storing one again changes nothing.
func (s *Shard) tombstonePair(t apply.Tombstone) (key, value []byte) {
	value = savepb.Encode(apply.EncodeTombstones(t))
	name, sum := hashName(t.Name()), sha256.Sum256(value)
	return s.setKey(kindTombstone, name[:], binary.BigEndian.AppendUint64(nil, uint64(t.Stamp())), sum[:tombstoneHashBytes]), value
}

func (s *Shard) byStampKey(stamp chain.Stamp) []byte {
	return binary.BigEndian.AppendUint64(s.setKey(kindByStamp), uint64(stamp))
}

// pastTombstones sorts after all that can follow a name's hash in a key.
var pastTombstones = slices.Repeat([]byte{0xff}, 8+tombstoneHashBytes+1)

// Tombstones implements apply.Ledger.
func (s *Shard) Tombstones(name apply.Name) ([]apply.Tombstone, error) {
	hash := hashName(name)
	lower := s.setKey(kindTombstone, hash[:])
	var all []apply.Tombstone
	err := s.eachTombstoneIn(lower, slices.Concat(lower, pastTombstones), func(t apply.Tombstone) error {
		all = append(all, t)
		return nil
	})
	return all, err
}

func (s *Shard) tombstonesUnder(key []byte) ([]apply.Tombstone, error) {
	value, err := s.store.get(s.store.db, key)
	if value == nil {
		return nil, err
	}
	return s.decodeTombstones(value)
}

func (s *Shard) decodeTombstones(value []byte) ([]apply.Tombstone, error) {
	var encoded savepb.Tombstones
	unreadable := encoded.UnmarshalVTUnsafe(value)
	all, err := apply.DecodeTombstones(&encoded)
	if err = errors.Join(unreadable, err); err != nil {
		return nil, s.store.events.check(damaged("%w", err))
	}
	return all, nil
}

// tombstonesAt returns those of the messages with a stamp.
func (s *Shard) tombstonesAt(stamp chain.Stamp) (all []apply.Tombstone, err error) {
	err = s.store.scan(s.store.db, s.byStampKey(stamp), s.byStampKey(stamp+1), func(_, hash []byte) (bool, error) {
		some, err := s.tombstonesUnder(s.setKey(kindTombstone, hash))
		all = append(all, some...)
		return true, err
	})
	return all, err
}

// EachTombstone implements apply.Survivor.
func (s *Shard) EachTombstone(visit func(apply.Tombstone) error) error {
	lower, upper := s.bounds(kindTombstone)
	return s.eachTombstoneIn(lower, upper, visit)
}

func (s *Shard) eachTombstoneIn(lower, upper []byte, visit func(apply.Tombstone) error) error {
	return s.store.scan(s.store.db, lower, upper, func(_, value []byte) (bool, error) {
		all, err := s.decodeTombstones(slices.Clone(value))
		for i := 0; err == nil && i < len(all); i++ {
			err = visit(all[i])
		}
		return true, err
	})
}

// addTombstone needs the state to stand still. It needs to replace no other, so a damaged table of the set holds up no entry.
func (s *Shard) addTombstone(batch *pebble.Batch, t apply.Tombstone) error {
	known, err := s.rivalsOf(t)
	if err != nil && !errors.Is(err, ErrRotten) || !t.AddsTo(known) {
		return err
	}
	key, value := s.tombstonePair(t)
	_ = batch.Set(key, value, nil)
	err = s.place(batch, t)
	for _, other := range known {
		if t.Outdoes(other) && err == nil {
			key, _ := s.tombstonePair(other)
			_ = batch.Delete(key, nil)
			err = s.noteEmptied(batch)
		}
	}
	return err
}

// rivalsOf returns the tombstones that a new one may repeat or replace. Within an epoch that is only an entry's latest
// clearing. A scan would pass over all the earlier ones, until a compaction has dropped their keys.
func (s *Shard) rivalsOf(t apply.Tombstone) ([]apply.Tombstone, error) {
	if t.IsClearing() {
		last, err := s.lastTombstone(t.Name())
		if err != nil || len(last) == 0 || last[0].Message.ID().Epoch() == t.Message.ID().Epoch() {
			return last, err
		}
	}
	return s.Tombstones(t.Name())
}

// lastTombstone returns the one with the latest stamp, or none.
func (s *Shard) lastTombstone(name apply.Name) ([]apply.Tombstone, error) {
	hash := hashName(name)
	lower := s.setKey(kindTombstone, hash[:])
	iterator, err := s.store.iterate(s.store.db, lower, &pebble.IterOptions{LowerBound: lower, UpperBound: slices.Concat(lower, pastTombstones)})
	if err != nil {
		return nil, s.store.events.check(err)
	}
	var value []byte
	if iterator.Last() {
		value = slices.Clone(iterator.Value())
	}
	if err := s.store.events.check(iterator.Close()); err != nil || value == nil {
		return nil, err
	}
	return s.decodeTombstones(value)
}

// place gives a tombstone the next one, so that all who follow the set meet it.
func (s *Shard) place(batch *pebble.Batch, t apply.Tombstone) error {
	if s.lastPlace == (Place{}) {
		ends, err := s.store.setEnds(s.bounds(kindByPlace))
		if err != nil {
			return err
		}
		s.lastPlace = ends[s.number]
	}
	key, value := s.tombstonePair(t)
	s.lastPlace = s.lastPlace.next(value)
	_ = batch.Set(s.setKey(kindByPlace, s.lastPlace[:]), key[prefixBytes:], nil)
	if !t.IsTrace() {
		_ = batch.Set(append(s.byStampKey(t.Stamp()), s.lastPlace[:]...), key[prefixBytes:], nil)
	}
	return nil
}

// noticeRetry places a tombstone again if a new record is a retry of its message, which a force has lost. The leader that
// saved it did not know, and this seat may have passed the tombstone when there was nothing to delete.
func (s *Shard) noticeRetry(batch *pebble.Batch, name apply.Name, record chain.Record) error {
	if record.ID().Epoch() == 0 && !record.Displaced() || !hasText(record) {
		return nil
	}
	known, err := s.Tombstones(name)
	for _, t := range known {
		if t.Message.ID() != record.ID() && t.Covers(record) {
			return s.place(batch, t)
		}
	}
	// A recovery can overtake the start of an erasure, which then looks no further.
	if record.Displaced() && err == nil {
		if known, err = s.Tombstones(apply.Name{User: name.User}); slices.ContainsFunc(known, func(t apply.Tombstone) bool { return t.Covers(record) }) {
			return s.addTombstone(batch, apply.NewTombstone(name.Channel, record, nil))
		}
	}
	if errors.Is(err, ErrRotten) {
		return nil // The table's tombstones get new places when they are merged again.
	}
	return err
}

func (s *Shard) addAliases(batch *pebble.Batch, name string, record chain.Record) error {
	if !record.Displaced() {
		return nil
	}
	back, err := apply.Judge{Tombstones: s.Tombstones}.WaysBack(name, record)
	return cmp.Or(unlessRotten(err), s.addTombstones(batch, append(back, apply.AliasesOf(name, record, record.ID())...)))
}

func (s *Shard) addTombstones(batch *pebble.Batch, all []apply.Tombstone) (err error) {
	all = apply.Distinct(all)
	for i := 0; err == nil && i < len(all); i++ {
		err = s.addTombstone(batch, all[i])
	}
	return err
}

// Add adds tombstones, without a sync.
func (d Deletions) Add(all ...apply.Tombstone) error {
	return d.shard.repair(func(batch *pebble.Batch) error { return d.shard.addTombstones(batch, all) })
}

// DeletionEnds returns the last place of each shard's set, unless that has never had a member.
func (s *Store) DeletionEnds() (map[uint32]Place, error) {
	return s.setEnds([]byte{kindByPlace}, []byte{kindByPlace + 1})
}

func (s *Store) setEnds(lower, upper []byte) (map[uint32]Place, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, s.events.check(err)
	}
	ends := map[uint32]Place{}
	for more := iterator.Last(); more; more = iterator.SeekLT(prefix(kindByPlace, shardOf(iterator.Key()), 0)) {
		ends[shardOf(iterator.Key())] = PlaceFromBytes(iterator.Key()[prefixBytes:])
	}
	return ends, s.events.check(iterator.Close())
}

// After returns the page of tombstones that follows a place, and the place that it reaches, which is zero if there are
// no more. It goes back, if need be to the start, for a place that the set does not have. It passes over those in a damaged table.
func (d Deletions) After(place Place) (page []apply.Tombstone, through Place, err error) {
	s := d.shard
	lower, err := s.keyAfter(place)
	if err != nil {
		return nil, Place{}, err
	}
	_, upper := s.bounds(kindByPlace)
	steps := 0
	err = s.store.scan(s.store.db, lower, upper, func(key, hash []byte) (bool, error) {
		some, err := s.tombstonesUnder(s.setKey(kindTombstone, hash))
		if errors.Is(err, ErrRotten) {
			// A read that fails can take a second, so the page ends here.
			through = PlaceFromBytes(key[prefixBytes:])
			return false, nil
		}
		page, through = append(page, some...), PlaceFromBytes(key[prefixBytes:])
		steps++
		return steps < tombstonesPerPage, err
	})
	return apply.Distinct(page), through, err
}

// Have returns the place in another bridge's set through which this one has it all.
func (d Deletions) Have(of identity.Key) (Place, error) { return d.shard.cursor(of[:]) }

// Merge adds a page of another bridge's set, with a sync.
func (d Deletions) Merge(from identity.Key, page []apply.Tombstone, through Place) error {
	s := d.shard
	err := s.repair(func(batch *pebble.Batch) error {
		_ = batch.Set(s.setKey(kindCursor, from[:]), through[:], nil)
		return s.addTombstones(batch, page)
	})
	if err != nil {
		return err
	}
	return s.store.Sync()
}

// The cursors that speak of the shard's copy, and go with it. The others are named by a bridge's key.
var (
	// honouredCursor is the place through which the copy has a deletion for each message that the set covers.
	honouredCursor = []byte("honoured")
	// purgedCursor is the place through which a former seat has erased those messages.
	purgedCursor = []byte("purged")
	// expiredCursor is the stamp before which a former seat has erased all its messages.
	expiredCursor = []byte("expired")
	// These have the cutoffs of single scopes to which it has begun and finished doing so.
	ownBegunCursor, ownDoneCursor = []byte("expired-own"), []byte("expired-own-done")
	// searchedCursor is the place through which a TraceSearch has tried every post.
	searchedCursor = []byte("searched")
	// fromSpareCursor has no value. It says that the copy is a spare that has been taken back.
	fromSpareCursor = []byte("spare")
)

func (s *Shard) cursor(name []byte) (Place, error) {
	value, err := s.store.get(s.store.db, s.setKey(kindCursor, name))
	return PlaceFromBytes(value), err
}

func (s *Shard) clearCopyCursors(batch *pebble.Batch) {
	for _, name := range [][]byte{honouredCursor, purgedCursor, expiredCursor, ownBegunCursor, ownDoneCursor, searchedCursor, fromSpareCursor} {
		_ = batch.Delete(s.setKey(kindCursor, name), nil)
	}
}

// GrowsBack reports whether the range needs no other seat: merges and audits fill a set again, and the index follows from the state logs.
func (r Rot) GrowsBack() bool { return r.HasTombstones() || r.Lower[0] == kindIndex }

// HasTombstones reports whether the range is one of a set.
func (r Rot) HasTombstones() bool { return r.Lower[0] == kindTombstone }

// DropRot cuts out a damaged table that GrowsBack.
func (s *Store) DropRot(ctx context.Context, rot Rot) error {
	return s.shard(rot.Shard).Mend(ctx, rot, nil)
}

func (s *Shard) dropRot(ctx context.Context, rot Rot) error {
	// A merge in between would take the tombstones that can still be read for known, and a new index would lose rows.
	s.changing.Lock()
	defer s.changing.Unlock()
	startAfresh := s.clearIndex
	if rot.HasTombstones() {
		startAfresh = s.forgetMerges
	}
	if err := cmp.Or(startAfresh(), s.store.db.Flush()); err != nil {
		return err
	}
	return s.store.excise(ctx, rot)
}

// forgetMerges has the other bridges tell their whole sets again, after this one has lost some of its own.
func (s *Shard) forgetMerges() error {
	lower, upper := s.bounds(kindCursor)
	batch := s.store.db.NewBatch()
	defer batch.Close()
	err := s.store.scan(s.store.db, lower, upper, func(key, _ []byte) (bool, error) {
		if len(key) == prefixBytes+len(identity.Key{}) {
			_ = batch.Delete(key, nil)
		}
		return true, nil
	})
	return cmp.Or(err, s.commitState(batch, pebble.NoSync))
}

// Honoured returns the place through which the shard's copy is known to owe no deletion.
func (d Deletions) Honoured() (Place, error) { return d.shard.cursor(honouredCursor) }

// NoteHonoured moves that place, unless the copy has left an epoch meanwhile.
func (s *Shard) NoteHonoured(epoch uint32, through Place) error {
	return s.repair(func(batch *pebble.Batch) error {
		if s.epoch != epoch {
			return errEpochChanged
		}
		return batch.Set(s.setKey(kindCursor, honouredCursor), through[:], nil)
	})
}

// Expire leaves only the traces of some tombstones whose messages lie before a cutoff, and reports whether there may be more.
func (d Deletions) Expire(cutoff chain.Stamp) (more bool, err error) {
	s, steps := d.shard, 0
	err = s.repair(func(batch *pebble.Batch) error {
		ends, err := s.store.setEnds(s.bounds(kindByPlace))
		if err != nil {
			return err
		}
		var expired []apply.Tombstone
		err = s.store.scan(s.store.db, s.byStampKey(0), s.byStampKey(cutoff), func(key, hash []byte) (bool, error) {
			steps++
			own := s.setKey(kindTombstone, hash)
			some, err := s.tombstonesUnder(own)
			if err != nil && !errors.Is(err, ErrRotten) {
				return false, err
			}
			// An erasure stays, and need not be met again.
			if len(some) > 0 && !some[0].Expires() {
				return steps < sweepSteps, batch.Delete(key, nil)
			}
			// The last place stays, since every cursor that is up to date names it.
			if place := Place(key[prefixBytes+8:]); place != ends[s.number] {
				_ = batch.Delete(key, nil)
				_ = batch.Delete(s.setKey(kindByPlace, place[:]), nil)
			} else if some == nil {
				return steps < sweepSteps, nil
			}
			expired = append(expired, some...)
			return steps < sweepSteps, batch.Delete(own, nil)
		})
		if err != nil {
			return err
		}
		return s.addTombstones(batch, apply.AllUnder(cutoff, expired))
	})
	return steps == sweepSteps, err
}

// Drop deletes the set if it still ends at a place, through which other bridges have it.
func (d Deletions) Drop(end Place) error {
	s := d.shard
	return s.repair(func(batch *pebble.Batch) error {
		ends, err := s.store.setEnds(s.bounds(kindByPlace))
		if err == nil && ends[s.number] == end {
			s.clear(batch, kindByPlace, kindCursor, kindByStamp, kindTombstone)
		}
		return err
	})
}
