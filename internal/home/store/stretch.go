package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// stretch is a channel's records in one period. It ends where the next begins.
type stretch struct {
	period period
	first  uint64
}

func (s *Shard) putStretch(batch *pebble.Batch, name string, st stretch) {
	_ = batch.Set(s.stretchKey(name, st.period), binary.BigEndian.AppendUint64(nil, st.first), nil)
}

// stretchesFrom returns the stretch of a stored record, and all later ones. It looks from the newest
// back, which is where most reads are.
func (s *Shard) stretchesFrom(from reader, name string, seq uint64) (found []stretch, err error) {
	iterator, err := from.NewIter(&pebble.IterOptions{LowerBound: s.stretchKey(name, 0), UpperBound: s.stretchKey(name, everyPeriod)})
	if err != nil {
		return nil, err
	}
	reached := false
	for more := iterator.Last(); more; more = !reached && iterator.Prev() {
		key, value := iterator.Key(), iterator.Value()
		if len(value) != 8 {
			break
		}
		st := stretch{period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])), binary.BigEndian.Uint64(value)}
		found, reached = append(found, st), st.first <= seq
	}
	if err = iterator.Close(); err == nil && !reached {
		err = damaged("channel %q lacks seq %d", name, seq)
	}
	slices.Reverse(found)
	return found, s.store.events.check(err)
}

// scanRecords visits the stored values from seq first to through, until visit returns false or an error.
func (s *Shard) scanRecords(from reader, name string, first, through uint64, visit func(value []byte) (bool, error)) error {
	if first > through {
		return nil
	}
	stretches, err := s.stretchesFrom(from, name, first)
	more := true
	for i, st := range stretches {
		if err != nil || !more || st.first > through {
			break
		}
		// An end that is exact keeps the scan out of the next block, and so out of the next table.
		end := through + 1
		if i+1 < len(stretches) {
			end = min(end, stretches[i+1].first)
		}
		err = s.store.scan(from, s.recordKey(st.period, name, first), s.recordKey(st.period, name, end), func(_, value []byte) (_ bool, err error) {
			more, err = visit(value)
			return more, err
		})
	}
	return err
}

// dropStaged deletes what snapshots have brought past the heads. A new epoch gives those numbers to other messages.
func (s *Shard) dropStaged() error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if err := s.eachChannel(s.store.db, func(name string, c channel) error { return s.dropPastHead(batch, name, &c) }); err != nil {
		return err
	}
	return s.commitState(batch, pebble.NoSync)
}

// dropForeign deletes what is staged if it is of another history than a run, before the head moves in among it.
func (s *Shard) dropForeign(batch *pebble.Batch, name string, c *channel, run chain.Run) error {
	if c.staged.ID.IsZero() {
		return nil
	}
	seq, p := min(run.Through(), c.staged.ID.Seq()), everyPeriod
	lower, upper := s.stretchKey(name, periodOf(c.head.ID.Stamp())), s.stretchKey(name, everyPeriod)
	err := s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) {
		begun := len(value) == 8 && binary.BigEndian.Uint64(value) <= seq
		if begun {
			p = period(binary.BigEndian.Uint32(key[len(key)-periodBytes:]))
		}
		return begun, nil
	})
	// A record that had expired at the sender is missing.
	value, getErr := s.store.get(s.store.db, s.recordKey(p, name, seq))
	if err = errors.Join(err, getErr); err != nil || value == nil {
		return err
	}
	if _, staged, err := decodeRecord(value); err != nil || s.checkRun(name, staged, run) == nil {
		return s.store.events.check(err)
	}
	return s.dropPastHead(batch, name, c)
}

// dropPastHead goes by what is stored, since a snapshot that begins again lowers the staged mark.
func (s *Shard) dropPastHead(batch *pebble.Batch, name string, c *channel) error {
	if !c.staged.ID.IsZero() {
		c.unstage()
		s.putChannel(batch, name, *c)
	}
	next := c.head.ID.Seq() + 1
	lower, upper := s.stretchKey(name, periodOf(c.head.ID.Stamp())), s.stretchKey(name, everyPeriod)
	return s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) {
		if len(value) == 8 && binary.BigEndian.Uint64(value) >= next {
			_ = batch.Delete(key, nil)
		}
		p := period(binary.BigEndian.Uint32(key[len(key)-periodBytes:]))
		from, to := s.recordKey(p, name, next), s.recordKey(p, name, pastLastSeq)
		stored := false
		err := s.store.scan(s.store.db, from, to, func(_, _ []byte) (bool, error) { stored = true; return false, nil })
		// A survivor cannot have a table mended before it has begun the epoch.
		if rotten := errors.Is(err, ErrRotten); stored || rotten {
			s.noteResidue(batch, p)
			return true, batch.DeleteRange(from, to, nil)
		}
		return true, err
	})
}
