package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// No entry reaches the data of a seat that a bridge has lost, which may yet be given back or be forced from. So its deleted
// and expired messages are erased where they lie, in its log too. Its chains, its keys and the outcome of each entry stay as they are.

// Alone runs a step while the shard's seat does not run and cannot start, or fails.
type Alone func(step func() error) error

// EraseInFormerSeat erases what the shard's set covers, and what lies before a cutoff. A purge then takes the text off the disk.
func (s *Store) EraseInFormerSeat(ctx context.Context, number uint32, cutoff expiry.Cutoff, alone Alone) error {
	shard := s.shard(number)
	step := func(fill func(*pebble.Batch) error) error {
		return alone(func() error { return shard.repair(fill) })
	}
	// A spare is this bridge's copy, if it lost the seat in mid-refill.
	err := alone(func() error {
		_, err := s.SettleSpare(number, math.MaxUint32)
		return err
	})
	if err == nil {
		err = shard.eraseCovered(ctx, step, cutoff, apply.ErasuresOutside)
	}
	if err == nil {
		err = shard.eraseExpired(step, cutoff)
	}
	// The copy may be of a rival history, with values for which an erasure of its own epoch has logged no deletion.
	values := shard.endedValues(cutoff)
	if err == nil {
		err = values.erase(ctx, step)
	}
	if err != nil {
		return err
	}
	return shard.eraseInLog(values, step)
}

func (s *Shard) eraseInLog(values endedValues, step stepper) (err error) {
	for next := s.logKey(0); err == nil && next != nil; {
		err = step(func(batch *pebble.Batch) (err error) {
			next, err = s.eraseLogged(batch, next, values)
			return err
		})
	}
	return err
}

// stepper commits what fill puts in a batch.
type stepper func(fill func(*pebble.Batch) error) error

// unmetErasures picks those that may have missed some posts of a copy in an epoch.
type unmetErasures func(epoch uint32, all []apply.Tombstone) []apply.Tombstone

// eraseCovered goes from where the last pass ended to the end of the set.
func (s *Shard) eraseCovered(ctx context.Context, step stepper, cutoff expiry.Cutoff, unmet unmetErasures) error {
	purged, err := s.cursor(purgedCursor)
	honoured, honouredErr := s.cursor(honouredCursor)
	if err = errors.Join(err, honouredErr); err != nil {
		return err
	}
	return s.eraseCoveredAfter(ctx, cmp.Or(purged, honoured), cutoff, unmet, func(page []apply.Tombstone, through Place) error {
		return step(func(batch *pebble.Batch) error {
			return errors.Join(s.erasePage(batch, page), batch.Set(s.setKey(kindCursor, purgedCursor), through[:], nil))
		})
	})
}

// eraseCoveredAfter passes erase each page that follows a place. A trace counts unless the cutoff takes its message anyway.
func (s *Shard) eraseCoveredAfter(ctx context.Context, place Place, cutoff expiry.Cutoff, unmet unmetErasures, erase func([]apply.Tombstone, Place) error) error {
	epoch, _, err := s.store.Holds(s.number)
	if err != nil {
		return err
	}
	for {
		page, through, err := Deletions{s}.After(place)
		if err != nil || through == (Place{}) {
			return err
		}
		traces := slices.DeleteFunc(slices.Clone(page), func(t apply.Tombstone) bool { return !t.TracesAMessageFrom(cutoff.All) })
		if err := s.AddErased(ctx, append(traces, unmet(epoch, page)...)); err != nil {
			return err
		}
		if err := erase(page, through); err != nil {
			return err
		}
		place = through
	}
}

func (s *Shard) erasePage(batch *pebble.Batch, page []apply.Tombstone) error {
	var progress savepb.Progress
	if err := s.read(s.store.db, kindProgress, &progress); err != nil {
		return err
	}
	for _, t := range slices.DeleteFunc(page, func(t apply.Tombstone) bool { return t.IsErasure() || t.IsTrace() }) {
		retry, err := s.Find(t.Name())
		// Once retention has freed the key, the same text under it is a new post.
		if err == nil && retry != nil && retry.ID() != t.Message.ID() && t.Stamp() >= apply.CutoffOf(&progress).In(t.Channel) {
			err = s.eraseIfCovered(batch, t, retry.ID())
		}
		if err = cmp.Or(err, s.eraseIfCovered(batch, t, t.Message.ID())); err != nil {
			return err
		}
	}
	return nil
}

// eraseIfCovered looks at the record in an ID's place, which may be staged, or have another epoch.
func (s *Shard) eraseIfCovered(batch *pebble.Batch, t apply.Tombstone, id chain.ID) error {
	value, err := s.store.get(s.store.db, s.keyOf(t.Channel, id))
	if value == nil {
		return err
	}
	record, _, err := decodeRecord(value)
	if err != nil || record.Erased() || !t.Covers(record) {
		return err
	}
	return s.eraseStored(batch, t.Channel, record.ID())
}

// eraseLogged takes some entries, and returns the key at which to go on, or nil.
func (s *Shard) eraseLogged(batch *pebble.Batch, from []byte, values endedValues) (next []byte, err error) {
	const stepBytes = 4 << 20
	size, cutoff := 0, values.cutoff
	err = s.store.scan(s.store.db, from, s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		if size > stepBytes {
			next = bytes.Clone(key)
			return false, nil
		}
		size += len(value)
		logged := stampOfEntry(value[8:])
		erased, err := apply.EraseSends(value[8:], func(post *wire.Content) (bool, error) {
			if post.Kind == wire.Kind_KIND_STATE {
				return values.hasSend(post, logged)
			}
			return s.doomed(post, logged, cutoff)
		})
		if erased != nil {
			put(batch, key, value[:8], erased)
			s.noteResidue(batch, periodOf(cutoff.Latest()))
		}
		return true, err
	})
	return next, err
}

// doomed reports whether a logged post has been deleted, or would have expired by a cutoff if it was saved.
// logged is the stamp of its entry, or zero if that is not known.
func (s *Shard) doomed(post *wire.Content, logged chain.Stamp, cutoff expiry.Cutoff) (bool, error) {
	if post.Kind == wire.Kind_KIND_STATE {
		return s.endedValues(cutoff).hasSend(post, logged)
	}
	if post.ExpiresMs < cutoff.In(post.Channel).UnixMilli() {
		return true, nil
	}
	all, err := s.Tombstones(apply.NameOf(post))
	return slices.ContainsFunc(all, func(t apply.Tombstone) bool {
		// An attempt from well after the message may be a new post under a key that has expired. A retry gets its own tombstone.
		return post.ExpiresMs <= t.Stamp().UnixMilli()+2*apply.MaxLifetime.Milliseconds() && t.Message.Held(post.Salt, post.Payload)
	}), err
}

// expiredBefore returns the stamp before which a message may have been erased only because it had expired.
func (s *Shard) expiredBefore() (chain.Stamp, error) {
	begun, _, err := s.expiredRange()
	return begun, err
}

// erasedBy is expiredBefore with the cutoffs of single scopes.
func (s *Shard) erasedBy() (expiry.Cutoff, error) {
	all, err := s.expiredBefore()
	own, ownErr := s.ownCursor(ownBegunCursor)
	return expiry.Cutoff{All: all, Own: own.Own}, cmp.Or(err, ownErr)
}

// expiredRange returns that stamp, and the one before which all have been.
func (s *Shard) expiredRange() (begun, done chain.Stamp, err error) {
	both, err := s.cursor(expiredCursor)
	return chain.Stamp(binary.BigEndian.Uint64(both[:])), chain.Stamp(binary.BigEndian.Uint64(both[8:])), err
}

func (s *Shard) eraseExpired(step stepper, all expiry.Cutoff) error {
	cutoff := all.All
	begun, done, err := s.expiredRange()
	for next := s.periodKey(periodOf(done), 0); err == nil && done < cutoff; {
		err = step(func(batch *pebble.Batch) (err error) {
			if next, err = s.eraseBefore(batch, next, cutoff, nil); next == nil {
				done = cutoff
			}
			both := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(max(begun, cutoff))), uint64(done))
			return errors.Join(err, batch.Set(s.setKey(kindCursor, expiredCursor), both, nil))
		})
	}
	if err != nil {
		return err
	}
	return s.eraseOwnExpired(step, all)
}

// eraseBefore takes some records, or only those of the chosen channels, and returns the key at which to go on, or nil.
func (s *Shard) eraseBefore(batch *pebble.Batch, from []byte, cutoff chain.Stamp, chosen func(channel string) bool) (next []byte, err error) {
	const stepRecords = 4096
	steps, periods := 0, map[period]bool{}
	err = s.store.scan(s.store.db, from, s.periodKey(periodOf(cutoff)+1, 0), func(key, value []byte) (bool, error) {
		if steps == stepRecords {
			next = bytes.Clone(key)
			return false, nil
		}
		steps++
		if _, name, _, err := parseRecordKey(key); err != nil || chosen != nil && !chosen(name) {
			return err == nil, err
		}
		record, mark, err := decodeRecord(value)
		if err == nil && mark.ID.Stamp() < cutoff && hasText(record) {
			put(batch, key, mark.Hash[:], chain.AppendErased(nil, record))
			periods[periodOf(mark.ID.Stamp())] = true
		}
		return true, err
	})
	for p := range periods {
		s.noteResidue(batch, p)
	}
	return next, err
}

func hasText(record chain.Record) bool { return !record.Erased() && record.Deletes().IsZero() }
