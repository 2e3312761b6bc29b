package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A clearing that a later one has replaced leaves its place empty, and a sweep deletes that. A cursor may still name it,
// so each place also names the milestone before it, which stays. The cursor goes on from there, and meets some tombstones twice.
const (
	milestoneEvery = 1024
	// The sweep looks at sweptPlaces whenever emptiedPerSweep have been emptied, so at most about a quarter are empty.
	sweptPlaces, emptiedPerSweep = 1024, 256
	// freshPlaces at the end are left alone, since the cursors that are up to date name them.
	freshPlaces = 256
)

// Place is where a tombstone lies in the order in which one store has learnt its set: a count, and hashes of all up to the
// last milestone and up to there. So a store that has gone back to an old copy, and counted again, does not have the places
// that it lost. The zero value lies before the first.
type Place [16]byte

// PlaceFromBytes reads a Place from a packet. Anything but 16 bytes gives the zero value.
func PlaceFromBytes(raw []byte) Place { return Place(chain.IDFromBytes(raw)) }

func (p Place) count() uint64 { return binary.BigEndian.Uint64(p[:]) }

func (p Place) next(tombstone []byte) (next Place) {
	sum := sha256.Sum256(append(p[:], tombstone...))
	binary.BigEndian.PutUint64(next[:], p.count()+1)
	if copy(next[8:], sum[:]); next.count() > milestoneEvery && !next.isMilestone() {
		copy(next[8:12], p[8:])
	}
	return next
}

func (p Place) isMilestone() bool { return p.count()%milestoneEvery == 0 }

// milestonePrefix is how the place of the last milestone begins.
func (p Place) milestonePrefix() []byte {
	return append(binary.BigEndian.AppendUint64(nil, p.count()/milestoneEvery*milestoneEvery), p[8:12]...)
}

// keyAfter returns the key from which one who has the set through a place goes on.
func (s *Shard) keyAfter(place Place) (from []byte, err error) {
	own := s.setKey(kindByPlace, place[:])
	if hash, err := s.store.get(s.store.db, own); hash != nil || err != nil {
		return append(own, 0), err
	}
	from, _ = s.bounds(kindByPlace)
	milestone := s.setKey(kindByPlace, place.milestonePrefix())
	err = s.store.scan(s.store.db, milestone, slices.Concat(milestone, pastTombstones), func(key, _ []byte) (bool, error) {
		from = append(slices.Clone(key), 0)
		return false, nil
	})
	return from, err
}

// placeSweep goes round and round a set.
type placeSweep struct {
	emptied int
	// from is nil at the start.
	from []byte
}

// noteEmptied pays for a place that has lost its tombstone. It needs lastPlace.
func (s *Shard) noteEmptied(batch *pebble.Batch) error {
	sweep := &s.placeSweep
	if sweep.emptied++; sweep.emptied < emptiedPerSweep {
		return nil
	}
	lower, _ := s.bounds(kindByPlace)
	upper := binary.BigEndian.AppendUint64(s.setKey(kindByPlace), max(s.lastPlace.count(), freshPlaces)-freshPlaces)
	if sweep.from != nil && bytes.Compare(sweep.from, upper) < 0 {
		lower = sweep.from
	}
	*sweep = placeSweep{}
	steps := 0
	err := s.store.scan(s.store.db, lower, upper, func(key, hash []byte) (bool, error) {
		tombstone, err := s.store.get(s.store.db, s.setKey(kindTombstone, hash))
		if err == nil && tombstone == nil && !PlaceFromBytes(key[prefixBytes:]).isMilestone() {
			_ = batch.Delete(key, nil)
		}
		if steps++; steps == sweptPlaces || err != nil {
			sweep.from = append(slices.Clone(key), 0)
		}
		return steps < sweptPlaces, err
	})
	if errors.Is(err, ErrRotten) {
		return nil
	}
	return err
}
