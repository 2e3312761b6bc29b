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

// recentStretches are looked at one by one, since most reads are of those.
const recentStretches = 8

// stretchIndex moves among one channel's stretches. After an error it finds none.
type stretchIndex struct {
	iterator *pebble.Iterator
	key      func(period) []byte
	at       stretch
	err      error
}

// moved takes the result of a move of the iterator, whose error the next seek would forget.
func (x *stretchIndex) moved(valid bool) bool {
	if x.err = cmp.Or(x.err, x.iterator.Error()); x.err != nil || !valid {
		return false
	}
	key, value := x.iterator.Key(), x.iterator.Value()
	if len(value) != 8 {
		x.err = damaged("a stretch has %d bytes", len(value))
		return false
	}
	x.at = stretch{period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])), binary.BigEndian.Uint64(value)}
	return true
}

// seek moves to the last stretch that begins at or before a seq, and reports whether there is one.
func (x *stretchIndex) seek(seq uint64) bool {
	found := x.moved(x.iterator.Last())
	for steps := 0; found && x.at.first > seq && steps < recentStretches; steps++ {
		found = x.moved(x.iterator.Prev())
	}
	if !found || x.at.first <= seq {
		return found
	}
	later := sort.Search(int(x.at.period), func(p int) bool {
		return !x.moved(x.iterator.SeekGE(x.key(period(p)))) || x.at.first > seq
	})
	return x.moved(x.iterator.SeekLT(x.key(period(later))))
}

// eachStretchFrom visits the stretch of a stored record and the later ones, each with the seq before which it ends, until visit returns false.
func (s *Shard) eachStretchFrom(from reader, name string, seq uint64, visit func(st stretch, end uint64) bool) error {
	key := func(p period) []byte { return s.stretchKey(name, p) }
	iterator, err := from.NewIter(&pebble.IterOptions{LowerBound: key(0), UpperBound: key(everyPeriod)})
	if err != nil {
		return err
	}
	defer iterator.Close()
	index := stretchIndex{iterator: iterator, key: key}
	more := index.seek(seq)
	if !more && index.err == nil {
		index.err = damaged("channel %q lacks seq %d", name, seq)
	}
	for more {
		st, end := index.at, uint64(pastLastSeq)
		if more = index.moved(iterator.Next()); more {
			end = index.at.first
		}
		more = index.err == nil && visit(st, end) && more
	}
	return s.store.events.check(index.err)
}

// stretchesFrom returns the stretch of a stored record, and all later ones.
func (s *Shard) stretchesFrom(from reader, name string, seq uint64) (found []stretch, err error) {
	err = s.eachStretchFrom(from, name, seq, func(st stretch, _ uint64) bool { found = append(found, st); return true })
	return found, err
}

// scanRecords visits the stored values from seq first to through, until visit returns false or an error.
func (s *Shard) scanRecords(from reader, name string, first, through uint64, visit func(value []byte) (bool, error)) error {
	if first > through {
		return nil
	}
	var failure error
	more := true
	err := s.eachStretchFrom(from, name, first, func(st stretch, end uint64) bool {
		// An end that is exact keeps the scan out of the next block, and so out of the next table.
		lower, upper := s.recordKey(st.period, name, first), s.recordKey(st.period, name, min(end, through+1))
		failure = s.store.scan(from, lower, upper, func(_, value []byte) (_ bool, err error) {
			more, err = visit(value)
			return more, err
		})
		return failure == nil && more && end <= through
	})
	return cmp.Or(failure, err)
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
			s.noteResidue(batch, p.in(name))
			return true, batch.DeleteRange(from, to, nil)
		}
		return true, err
	})
}
