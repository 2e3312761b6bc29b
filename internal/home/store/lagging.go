package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// A seat that is being refilled, or whose disk is too full for entries, hears of deletions and of the cutoff long before
// its log brings them. It erases those messages where they lie, as a former seat does, and can still catch up.

// EraseAheadOfLog does that in a running seat. It goes on after a place in the set.
func (s *Shard) EraseAheadOfLog(ctx context.Context, after Place, cutoff expiry.Cutoff) error {
	step := func(fill func(*pebble.Batch) error) error {
		if !s.store.folder.HasRoomToPurge(PurgeStepBytes) {
			return errors.New("the disk is too full to erase it")
		}
		return cmp.Or(s.repair(fill), ctx.Err())
	}
	// The place is not stored, since the log can yet bring posts that it covers.
	err := s.eraseCoveredAfter(ctx, after, cutoff, apply.ErasuresOutside, func(page []apply.Tombstone, _ Place) error {
		return step(func(batch *pebble.Batch) error { return s.erasePage(batch, page) })
	})
	if err == nil {
		err = s.eraseExpired(step, cutoff)
	}
	values := s.endedValues(cutoff).inSeat()
	if err == nil {
		err = values.erase(ctx, step)
	}
	if err != nil {
		return err
	}
	return s.eraseInLog(values, func(fill func(*pebble.Batch) error) error {
		s.logging.Lock()
		defer s.logging.Unlock()
		return step(fill)
	})
}

// withoutLateText returns a run that is about to be staged, without the texts that EraseAheadOfLog may have passed already.
func (s *Shard) withoutLateText(name string, run chain.Run) (chain.Run, error) {
	erasedBy, err := s.erasedBy()
	expired := erasedBy.In(name)
	lower, upper := s.byStampKey(run.Record(run.After()+1).ID().Stamp()), s.byStampKey(run.Record(run.Through()).ID().Stamp()+1)
	stamps, openErr := s.store.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if openErr != nil {
		return run, s.store.events.check(openErr)
	}
	var late []chain.ID
	more := stamps.First()
	for seq := run.After() + 1; err == nil && seq <= run.Through(); seq++ {
		record := run.Record(seq)
		stamp := record.ID().Stamp()
		more = more && stamps.SeekGE(s.byStampKey(stamp))
		gone := hasText(record) && stamp < expired
		if hasText(record) && !gone && more && chain.Stamp(binary.BigEndian.Uint64(stamps.Key()[prefixBytes:])) == stamp {
			gone, err = s.hasTombstone(name, record)
		}
		if gone {
			late = append(late, record.ID())
		}
	}
	return run.Erase(late), cmp.Or(err, s.store.events.check(stamps.Close()))
}

// hasTombstone takes one in a damaged table for absent, so that the refill goes on.
func (s *Shard) hasTombstone(name string, record chain.Record) (bool, error) {
	all, err := s.Tombstones(apply.NameOfRecord(name, record))
	if errors.Is(err, ErrRotten) {
		return false, nil
	}
	return covered(all, record), err
}
