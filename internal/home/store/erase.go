package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const revisionSlots = 1024

// revisions count the erasures in each channel, so that a page that was cached before one is not served
// after it. Channels share the counts, which only costs a page now and then.
type revisions struct {
	// base is random, so that no count repeats one of an earlier start.
	base   uint64
	counts [revisionSlots]atomic.Uint64
}

func revisionSlot(channel string) uint32 { return crc32.ChecksumIEEE([]byte(channel)) % revisionSlots }

func (r *revisions) count(channel string) *atomic.Uint64 { return &r.counts[revisionSlot(channel)] }

func (r *revisions) of(channel string) uint64 { return r.base + r.count(channel).Load() }

// record returns nil unless a stored record has the ID.
func (s *Shard) record(name string, id chain.ID) (chain.Record, chain.Hash, error) {
	return s.recordIn(s.store.db, name, id)
}

func (s *Shard) recordIn(from reader, name string, id chain.ID) (chain.Record, chain.Hash, error) {
	value, err := s.store.get(from, s.keyOf(name, id))
	if value == nil {
		return nil, chain.Hash{}, err
	}
	record, mark, err := decodeRecord(value)
	if err != nil || mark.ID != id || record.Lost() {
		return nil, chain.Hash{}, s.store.events.check(err)
	}
	return record, mark.Hash, nil
}

// erase carries a run's deletions out on the stored records, adds their tombstones, and returns the run as it is to be stored.
func (s *Shard) erase(batch *pebble.Batch, name string, run chain.Run) (chain.Run, error) {
	deleted := run.Deleted()
	if len(deleted) == 0 {
		return run, s.addTombstones(batch, clearingsIn(name, run))
	}
	for _, id := range deleted {
		if id.Seq() > run.After() {
			s.noteResidue(batch, periodOf(id.Stamp()).in(name))
		} else if err := s.eraseStored(batch, name, id); err != nil {
			return run, err
		}
	}
	s.revised = append(s.revised, name)
	tombstones, err := s.tombstonesIn(name, run)
	return run.Erase(deleted), cmp.Or(err, s.addTombstones(batch, tombstones))
}

func (s *Shard) eraseStored(batch *pebble.Batch, name string, id chain.ID) error {
	s.noteResidue(batch, periodOf(id.Stamp()).in(name))
	record, hash, err := s.record(name, id)
	if record != nil {
		put(batch, s.keyOf(name, id), hash[:], chain.AppendErased(nil, record))
		s.revised = append(s.revised, name)
	}
	return err
}

// commitState counts a batch's erasures once they show.
func (s *Shard) commitState(batch *pebble.Batch, options *pebble.WriteOptions) error {
	err := s.pass(stateWriter, batch, options)
	for _, name := range s.revised {
		s.revisions.count(name).Add(1)
	}
	s.revised = nil
	s.shownImport.Store(s.progress.GetImport())
	return err
}

// Post names a message.
type Post struct {
	Channel string
	ID      chain.ID
}

// UsersPost is a message that an erasure covers.
type UsersPost struct {
	Post
	Digest []byte
	// Deleted is also set for a value that a later write has ended.
	Deleted bool
}

// DigestOf tells a record from any other with its ID, and stays the same when the record is erased.
func DigestOf(record chain.Record) []byte {
	sum := sha256.Sum256(chain.AppendErased(nil, record))
	return sum[:16]
}

// PostsBy looks through some of the records for a user's messages and values, deleted or not. It
// starts at from, and returns where to go on, or nil at the end. That place means the same at every seat.
func (s *Shard) PostsBy(ctx context.Context, user string, from []byte) (posts []UsersPost, next []byte, err error) {
	const maxPosts, maxBytes = 256, 64 << 20
	lower, upper := s.bounds(kindRecord)
	size := 0
	err = s.store.scan(s.store.db, append(lower, from...), upper, func(key, value []byte) (bool, error) {
		if size += len(value); len(posts) == maxPosts || size > maxBytes {
			next = slices.Clone(key[prefixBytes:])
			return false, nil
		}
		record, _, err := decodeRecord(value)
		if err != nil || string(record.User()) != user || keyed.IsShared(record) || keyed.IsClearing(record) ||
			feature.Of(record.Kind()).Retention == feature.UntilExpired {
			return true, err
		}
		_, name, _, err := parseRecordKey(key)
		posts = append(posts, UsersPost{Post{name, record.ID()}, DigestOf(record), record.Erased()})
		return true, err
	})
	// A value can lack its text here, though the log has not ended it and other seats still serve it.
	for i := 0; err == nil && i < len(posts); i++ {
		if post := &posts[i]; post.Deleted && wire.IsStateLog(post.Channel) {
			var current bool
			current, err = s.isCurrent(ctx, post.Post)
			post.Deleted = !current
		}
	}
	return posts, next, err
}

// ErasedThroughMs returns the time of a user's latest erasure in an epoch, or zero.
func (s *Shard) ErasedThroughMs(user string, epoch uint32) (throughMs int64, _ error) {
	erasures, err := s.Tombstones(apply.Name{User: user})
	for _, t := range erasures {
		if t.Message.ID().Epoch() == epoch {
			throughMs = max(throughMs, t.Stamp().UnixMilli())
		}
	}
	return throughMs, err
}
