package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// ViewOf holds still the data of a shard whose seat does not run.
func (s *Store) ViewOf(number uint32) (*View, error) { return s.shard(number).View() }

// LoggedHeads returns the heads that a former seat's copy would have after the rest of its log, as far as some marks
// show that to have been committed. A bridge can stop between a commit and its applying.
// A mark that contradicts the copy proves a rollback, which may have lost any entry, so then the whole log counts.
func (s *Store) LoggedHeads(number uint32, commits []marks.Mark) (heads []*savepb.Mark, _ error) {
	shard := s.shard(number)
	shard.changing.Lock()
	defer shard.changing.Unlock()
	applied, rest, err := shard.restOfLog()
	through := uint64(0)
	for _, entry := range rest {
		if slices.ContainsFunc(commits, func(m marks.Mark) bool {
			return m.Epoch == applied.Epoch && m.Term == entry.Term && m.Index >= entry.Index || m.Contradicts(applied)
		}) {
			through = entry.Index
		}
	}
	if err != nil || through == 0 {
		return nil, err
	}
	runs, err := shard.unappliedBelow(applied.Epoch+1, through+1)
	for _, added := range runs {
		heads = append(heads, channel{head: lastOf(added.Run)}.mark(added.Channel))
	}
	return heads, err
}

// HasMoreThanHeads reports whether a former seat's copy, which ends at an index, may have records that its heads do not show.
// Those are in its spare, or in entries that it has not applied, committed or not.
func (s *Store) HasMoreThanHeads(number uint32, end uint64) (bool, error) {
	shard := s.shard(number)
	shard.changing.Lock()
	defer shard.changing.Unlock()
	applied, rest, err := shard.restOfLog()
	if err != nil || end <= applied.Index {
		return false, err
	}
	if len(rest) == 0 || rest[len(rest)-1].Index != end {
		return true, nil
	}
	runs, err := shard.unapplied(applied.Epoch + 1)
	return len(runs) > 0, err
}

// Lacks takes the marks of another copy, and names a channel in which that has a message that this seat has not, or returns "".
// A record's hash covers all before it, so the last one proves the rest. What has expired before mayExpire does not count.
func (s *Shard) Lacks(heads []*savepb.Mark, mayExpire expiry.Cutoff) (string, error) {
	var progress savepb.Progress
	if err := s.read(s.store.db, kindProgress, &progress); err != nil {
		return "", err
	}
	for _, mark := range heads {
		theirs, err := parseMark(mark)
		if err != nil {
			return "", err
		}
		scope := expiry.Scope{Name: mark.Channel}
		cutoff, mayExpire := apply.CutoffOf(&progress).Over(scope), mayExpire.Over(scope)
		for _, last := range [...]apply.Mark{theirs.head, theirs.staged} {
			if last.ID.Seq() <= theirs.gone.ID.Seq() || last.ID.Stamp() < min(cutoff, mayExpire) || trimmable(mark.Channel, last.ID, &progress) {
				continue
			}
			if has, err := s.hasRecord(mark.Channel, last); err != nil || !has || cutoff > mayExpire {
				return mark.Channel, err
			}
		}
	}
	return "", nil
}

func (s *Shard) hasRecord(name string, wanted apply.Mark) (bool, error) {
	record, mark, err := s.recordInPlaceOf(name, wanted.ID)
	return record != nil && mark == wanted, err
}

// recordInPlaceOf returns the one that is stored where the ID would be, or nil.
func (s *Shard) recordInPlaceOf(name string, id chain.ID) (chain.Record, apply.Mark, error) {
	value, err := s.store.get(s.store.db, s.keyOf(name, id))
	if value == nil {
		return nil, apply.Mark{}, err
	}
	record, mark, err := decodeRecord(value)
	return record, mark, s.store.events.check(err)
}

// restOfLog returns how far the copy is applied, and the places of the entries that follow. The state must stand still.
func (s *Shard) restOfLog() (applied marks.Mark, rest []replica.Position, err error) {
	var progress savepb.Progress
	epoch, _, err := s.store.Holds(s.number)
	if err = cmp.Or(err, s.read(s.store.db, kindProgress, &progress)); err != nil {
		return applied, nil, err
	}
	err = s.store.scan(s.store.db, s.logKey(progress.Index+1), s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		rest = append(rest, replica.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[prefixBytes:])})
		return true, nil
	})
	return marks.Of(epoch, &progress), rest, err
}
