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
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Storing a deletion adds its tombstone. This file finds the rest of those that a copy stands for: in the part of
// its log that was never applied, in records of an earlier format, and in the posts of a user who has been erased.

// tombstoneOf returns that of a deletion, unless the store knows nothing of its message.
func (s *Shard) tombstoneOf(channel string, deletion chain.Record) ([]apply.Tombstone, error) {
	message, _, err := s.record(channel, deletion.Deletes())
	if message == nil && err == nil {
		message, err = s.remembered(apply.Name{Channel: channel, ID: deletion.Deletes()})
	}
	if message == nil {
		return nil, err
	}
	return []apply.Tombstone{apply.NewTombstone(channel, message, deletion)}, nil
}

// tombstonesIn returns those of a run's deletions and clearings. It leaves out any whose message lies in a damaged table.
func (s *Shard) tombstonesIn(channel string, run chain.Run) (all []apply.Tombstone, err error) {
	for seq := run.After() + 1; seq <= run.Through(); seq++ {
		switch record := run.Record(seq); {
		case record.Deletes().IsZero():
		case record.Deletes().Seq() > run.After() && !run.Record(record.Deletes().Seq()).Lost():
			all = append(all, apply.NewTombstone(channel, run.Record(record.Deletes().Seq()), record))
		default:
			one, err := s.tombstoneOf(channel, record)
			if err != nil && !errors.Is(err, ErrRotten) {
				return nil, err
			}
			all = append(all, one...)
		}
	}
	return slices.Concat(all, clearingsBy(all), clearingsIn(channel, run)), nil
}

// readable is a ledger that takes what lies in a damaged table for absent.
type readable struct{ *Shard }

func (r readable) Find(name apply.Name) (chain.Record, error) {
	record, err := r.Shard.Find(name)
	if errors.Is(err, ErrRotten) {
		return nil, nil
	}
	return record, err
}

// unapplied returns what the rest of the log would save, if the copy is from before an epoch. The state must stand still.
func (s *Shard) unapplied(before uint32) ([]apply.ChannelRun, error) {
	return s.unappliedBelow(before, math.MaxUint64)
}

func (s *Shard) unappliedBelow(before uint32, index uint64) ([]apply.ChannelRun, error) {
	var hard savepb.Hard
	var progress savepb.Progress
	if err := errors.Join(s.read(s.store.db, kindHard, &hard), s.read(s.store.db, kindProgress, &progress)); err != nil || hard.Epoch >= before {
		return nil, err
	}
	var entries []*raftpb.Entry
	err := s.store.scan(s.store.db, s.logKey(progress.Index+1), s.logKey(index), func(key, value []byte) (bool, error) {
		entries = append(entries, &raftpb.Entry{Index: new(binary.BigEndian.Uint64(key[prefixBytes:])), Data: slices.Clone(value[8:])})
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	changes, err := apply.Entries(readable{s}, s.number, hard.Epoch, &progress, entries)
	if err != nil {
		return nil, err
	}
	return changes.Runs, nil
}

// AddLogged adds the deletions that a copy from before an epoch has only in its log. Some may have been acknowledged.
func (d Deletions) AddLogged(before uint32) error {
	return d.shard.repair(func(batch *pebble.Batch) error { return d.shard.addLogged(batch, before) })
}

func (s *Shard) addLogged(batch *pebble.Batch, before uint32) error {
	runs, err := s.unapplied(before)
	for _, added := range runs {
		all, err := s.tombstonesIn(added.Channel, added.Run)
		notes, notesErr := s.onlyLogged(all)
		// The notes come first, so that no merge brings a tombstone without its own.
		if err = cmp.Or(err, notesErr, s.addTombstones(batch, append(notes, all...))); err != nil {
			return err
		}
	}
	return err
}

// onlyLogged returns a note for each deletion of a log that the set lacks. Any other came from a seat that had applied it, or has its note.
func (s *Shard) onlyLogged(logged []apply.Tombstone) (notes []apply.Tombstone, _ error) {
	for _, t := range logged {
		if t.Deletion == nil {
			continue
		}
		known, err := s.Tombstones(t.Name())
		if err = unlessRotten(err); err != nil {
			return nil, err
		} else if t.AddsTo(known) {
			notes = append(notes, apply.OnlyLogged(t))
		}
	}
	return notes, nil
}

// eachRecord visits all that are stored, and passes over what is left of a table once it has met damage there.
// It holds nothing still for long.
func (s *Shard) eachRecord(ctx context.Context, visit func(channel string, record chain.Record) error) error {
	first, _ := s.bounds(kindRecord)
	return s.eachRecordFrom(ctx, first, visit)
}

func (s *Shard) eachRecordFrom(ctx context.Context, next []byte, visit func(channel string, record chain.Record) error) error {
	const stepBytes = 64 << 20
	for _, upper := s.bounds(kindRecord); next != nil; {
		at, size := next, 0
		next = nil
		err := s.store.scan(s.store.db, slices.Clone(at), upper, func(key, value []byte) (bool, error) {
			at, size = append(at[:0], key...), size+len(value)
			if size > stepBytes {
				next = at
				return false, nil
			}
			record, _, err := decodeRecord(value)
			_, channel, _, keyErr := parseRecordKey(key)
			if err = cmp.Or(err, keyErr, ctx.Err()); err != nil {
				return false, err
			}
			return true, visit(channel, record)
		})
		if errors.Is(err, ErrRotten) {
			next, err = s.pastRot(at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pastRot returns the end of the first damaged table of records that reaches past a key, or nil.
func (s *Shard) pastRot(key []byte) ([]byte, error) {
	rots, err := s.Rots()
	for _, rot := range joined(rots) {
		if bytes.Compare(key, rot.Upper) < 0 {
			return slices.Clone(rot.Upper), nil
		}
	}
	return nil, err
}

// AddErased adds a tombstone for each post of the copy that one of some erasures or traces covers. That takes a pass through its messages.
func (s *Shard) AddErased(ctx context.Context, erasures []apply.Tombstone) error {
	if len(erasures) == 0 {
		return nil
	}
	byUser, traces := map[string][]apply.Tombstone{}, apply.NewTraceIndex()
	for _, t := range erasures {
		if traces.Add(t); t.IsErasure() {
			byUser[t.Name().User] = append(byUser[t.Name().User], t)
		}
	}
	for user, some := range byUser {
		var err error
		if byUser[user], err = s.asCarriedOut(user, some); err != nil {
			return err
		}
	}
	s.changing.Lock()
	ends := s.progress.GetEnds()
	postponed, readErr := s.readPostponements(s.store.db)
	runs, err := s.unapplied(math.MaxUint32)
	s.changing.Unlock()
	err = cmp.Or(err, readErr)
	visit := func(channel string, record chain.Record) error {
		if record.Erased() || !record.Deletes().IsZero() || wire.IsStateLog(channel) {
			return nil
		}
		logged := asLogged(record.FirstID(), ends, postponed)
		reaches := func(erasure apply.Tombstone) bool { return erasure.Reaches(logged) || erasure.Reaches(record.ID()) }
		if !slices.ContainsFunc(byUser[string(record.User())], reaches) && !traces.Covers(channel, record, logged.Stamp()) {
			return nil
		}
		return Deletions{s}.Add(apply.NewTombstone(channel, record, nil))
	}
	for _, added := range runs {
		for seq := added.Run.After() + 1; err == nil && seq <= added.Run.Through(); seq++ {
			err = visit(added.Channel, added.Run.Record(seq))
		}
	}
	if err != nil {
		return err
	}
	return s.eachRecord(ctx, visit)
}

func covered(by []apply.Tombstone, record chain.Record) bool {
	return slices.ContainsFunc(by, func(t apply.Tombstone) bool { return t.Covers(record) })
}

// harvestDeletions builds the sets of a store whose format had none. A spare is taken back first, and written again when its seat starts.
func harvestDeletions(s *Store) error {
	s.events.logger.Info("reading every message once, to find the deletions")
	for number := range uint32(len(s.parts)) {
		if _, err := s.SettleSpare(number, math.MaxUint32); err != nil {
			return err
		}
		shard := s.shard(number)
		undeleted := map[Post]apply.Tombstone{}
		err := shard.eachRecord(context.Background(), func(channel string, record chain.Record) error {
			if record.Erased() {
				undeleted[Post{channel, record.ID()}] = apply.NewTombstone(channel, record, nil)
			}
			if record.Deletes().IsZero() {
				return nil
			}
			delete(undeleted, Post{channel, record.Deletes()})
			one, err := shard.tombstoneOf(channel, record)
			if err != nil && !errors.Is(err, ErrRotten) {
				return err
			}
			if one == nil {
				one = heldByDeletion(channel, record)
			}
			return Deletions{shard}.Add(one...)
		})
		if err = cmp.Or(err, shard.addUndeleted(undeleted)); err != nil {
			return err
		}
	}
	// No baton would show the loss of a write-ahead log with the sets.
	return s.db.Flush()
}

// heldByDeletion reads the deletions without a sender, by which formats up to 5 held the send key of a message that a force had given up.
func heldByDeletion(channel string, deletion chain.Record) []apply.Tombstone {
	if deletion.Sender() != (identity.Key{}) {
		return nil
	}
	message := chain.AppendRecord(nil, chain.Fields{ID: deletion.Deletes(), User: string(deletion.User()), Key: string(deletion.Key())})
	return []apply.Tombstone{apply.NewTombstone(channel, message, deletion)}
}

// addUndeleted takes the erased messages whose deletions a copy lacks, as it can after a refill or a mending.
// Those that a former seat has erased only because they had expired were never deleted.
func (s *Shard) addUndeleted(erased map[Post]apply.Tombstone) error {
	expired, err := s.erasedBy()
	var all []apply.Tombstone
	for _, t := range erased {
		if t.Stamp() >= expired.In(t.Channel) {
			all = append(all, t)
		}
	}
	slices.SortFunc(all, func(a, b apply.Tombstone) int { return cmp.Compare(a.Stamp(), b.Stamp()) })
	if err != nil {
		return err
	}
	return Deletions{s}.Add(all...)
}
