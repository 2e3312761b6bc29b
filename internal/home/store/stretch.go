package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sort"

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

// findStretches returns a channel's stretches from that of a seq, or from its first if they all begin later.
func (s *Shard) findStretches(iterator *pebble.Iterator, name string, seq uint64, most int) (found []stretch, err error) {
	// Most reads are of the last two days.
	const recentStretches = 48
	at := func() stretch {
		key, value := iterator.Key(), iterator.Value()
		if len(value) != 8 {
			err = damaged("channel %q has a garbled stretch", name)
			return stretch{}
		}
		return stretch{period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])), binary.BigEndian.Uint64(value)}
	}
	// The next seek would forget an error.
	checked := func(valid bool) bool {
		err = cmp.Or(err, iterator.Error())
		return valid
	}
	iterator.SetBounds(s.stretchKey(name, 0), s.stretchKey(name, everyPeriod))
	more := checked(iterator.Last())
	for steps := 0; more && at().first > seq && steps < recentStretches; steps++ {
		more = checked(iterator.Prev())
	}
	if more && at().first > seq {
		later := sort.Search(int(at().period), func(p int) bool {
			return !checked(iterator.SeekGE(s.stretchKey(name, period(p)))) || at().first > seq
		})
		more = checked(iterator.SeekLT(s.stretchKey(name, period(later))))
	}
	for more = more || checked(iterator.First()); more; more = len(found) < most && checked(iterator.Next()) {
		found = append(found, at())
	}
	return found, s.store.events.check(err)
}

// stretchesFrom returns the stretch of a stored record, and later ones up to a number in all.
func (s *Shard) stretchesFrom(from reader, name string, seq uint64, most int) ([]stretch, error) {
	iterator, err := from.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	found, err := s.findStretches(iterator, name, seq, most)
	if err == nil && (len(found) == 0 || found[0].first > seq) {
		return nil, s.store.events.check(damaged("channel %q lacks seq %d", name, seq))
	}
	return found, err
}

// scanRecords visits the stored values from seq first to through, until visit returns false or an error.
func (s *Shard) scanRecords(from reader, name string, first, through uint64, visit func(value []byte) (bool, error)) (err error) {
	const stretchesAtOnce = 64
	var stretches []stretch
	for more, atLast := true, false; err == nil && more && first <= through; stretches = stretches[1:] {
		if len(stretches) < 2 && !atLast {
			most := int(min(through-first+2, stretchesAtOnce))
			if stretches, err = s.stretchesFrom(from, name, first, most); err != nil {
				return err
			}
			atLast = len(stretches) < most
		}
		// An end that is exact keeps the scan out of the next block, and so out of the next table.
		p, end := stretches[0].period, through+1
		if len(stretches) > 1 {
			end = max(min(end, stretches[1].first), first)
		}
		err = s.store.scan(from, s.recordKey(p, name, first), s.recordKey(p, name, end), func(_, value []byte) (_ bool, err error) {
			more, err = visit(value)
			return more, err
		})
		first = end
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
	if err := s.checkUnpinned(); err != nil {
		return err
	}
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
			s.noteResidue(batch, p.in(name))
			return true, batch.DeleteRange(from, to, nil)
		}
		return true, err
	})
}
