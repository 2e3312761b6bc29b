package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
)

// LoggedDeletions returns those that the rest of a log that stands still would save. Some may have been acknowledged.
func (s *Shard) LoggedDeletions() (deletions []replica.Deletion, err error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	var entries []*raftpb.Entry
	err = s.store.scan(s.store.db, s.logKey(s.progress.Index+1), s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		entries = append(entries, &raftpb.Entry{Index: new(binary.BigEndian.Uint64(key[prefixBytes:])), Data: slices.Clone(value[8:])})
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	changes, err := apply.Entries(s, s.number, s.epoch, s.progress, entries)
	if err != nil {
		return nil, err
	}
	for _, added := range changes.Runs {
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			if record := added.Run.Record(seq); !record.Deletes().IsZero() {
				deletions = append(deletions, replica.Deletion{Channel: added.Channel, Record: record})
			}
		}
	}
	return deletions, nil
}

// EachDeletion passes on a shard's deletions that were stamped after a time, up to most in a call, whether or not its seat
// runs. A call with none shows that the search goes on. It ends at a damaged table.
func (s *Store) EachDeletion(number uint32, after chain.Stamp, most int, take func([]replica.Deletion) error) error {
	const stepBytes = 4 << 20
	shard := &Shard{store: s, number: number}
	_, upper := shard.bounds(kindRecord)
	for next := shard.periodKey(periodOf(after), 0); next != nil; {
		var deletions []replica.Deletion
		from, size := next, 0
		next = nil
		unread := s.scan(s.db, from, upper, func(key, value []byte) (bool, error) {
			if size += len(value); size > stepBytes || len(deletions) == most {
				next = slices.Clone(key)
				return false, nil
			}
			record, _, err := decodeRecord(value)
			if err != nil || record.Deletes().IsZero() || record.ID().Stamp() <= after {
				return true, err
			}
			_, name, _, err := parseRecordKey(key)
			deletions = append(deletions, replica.Deletion{Channel: name, Record: slices.Clone(record)})
			return true, err
		})
		if err := cmp.Or(take(deletions), unread); err != nil {
			return err
		}
	}
	return nil
}
