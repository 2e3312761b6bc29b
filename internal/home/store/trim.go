package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A state log must not grow with every write. Each seat deletes its records from before the horizon, up to the first that still has
// an entry's value, and the leader saves that value again at the log's end. So no value depends on anything being done in time.

// Horizon returns apply.Horizon, as far as the log has been applied.
func (s *Shard) Horizon() chain.Stamp {
	s.changing.Lock()
	defer s.changing.Unlock()
	return apply.Horizon(s.progress)
}

// neededFrom returns the stamp before which no later entry asks for a log's records or send keys.
func neededFrom(log string, progress *savepb.Progress) chain.Stamp {
	return keyed.KeyCutoffIn(log, apply.CutoffOf(progress), apply.Horizon(progress))
}

// trimmable reports whether a shard may have let go of a state log's record, and have saved its value again.
func trimmable(log string, id chain.ID, progress *savepb.Progress) bool {
	return wire.IsStateLog(log) && id.Stamp() < apply.Horizon(progress)
}

// OldValue is a record that keeps its state log from being trimmed.
type OldValue struct {
	Log    string
	Record chain.Record
}

// trimStep sorts the oldest records of some state logs.
type trimStep struct {
	*View
	due, ended []OldValue
	// next is the key of the first record that did not fit.
	next []byte
}

// TrimState deletes some of the state logs' records from before the horizon, and returns the values there that should be saved again.
// It starts at from, and returns where to go on, or nil at the end.
func (s *Shard) TrimState(from []byte) (due []OldValue, next []byte, err error) {
	begun := s.beginExpiry()
	v, err := s.View()
	if err != nil {
		return nil, nil, err
	}
	defer v.Close()
	if from == nil {
		from = s.recordKey(0, wire.StateLogPrefix, 0)
	}
	p, first, seq, err := parseRecordKey(from)
	if err != nil || apply.Horizon(v.Progress) == 0 {
		return nil, nil, err
	}
	st, logs := &trimStep{View: v}, 0
	_, upper := s.bounds(kindChannel)
	err = s.store.scan(v.moment, s.channelKey(first), upper, func(key, _ []byte) (_ bool, err error) {
		log := string(key[prefixBytes:])
		if logs++; logs > pageRows {
			st.next = s.recordKey(0, log, 0)
		} else {
			err = st.sortLog(log, p, seq)
		}
		p, seq = 0, 0
		return st.next == nil, err
	})
	if err != nil {
		return nil, nil, err
	}
	return st.due, st.next, s.repair(func(batch *pebble.Batch) error {
		if isSameCopy := begun.checkCopy() == nil; !isSameCopy || s.chosen {
			return nil
		}
		return s.trim(batch, v, st.ended)
	})
}

// renewsBefore returns the stamp before which a log's values are worth saving again. Reactions are seldom replaced, and to copy
// them all each month would soon cost more than all new writes. So values move only once half of their log has ended.
// Retention moves them in any case, since the users and names in the ended records behind them must go in time.
func (st *trimStep) renewsBefore(log string, c channel) (chain.Stamp, error) {
	entries, err := st.shard.countAt(st.moment, st.shard.totalKey(log))
	horizon := apply.Horizon(st.Progress)
	if c.head.ID.Seq()-c.gone.ID.Seq() < 2*entries {
		horizon = min(horizon, apply.RetainedFrom(chain.Stamp(st.Progress.Cutoff)))
	}
	return horizon, err
}

// sortLog begins in a period and at a seq, and ends at the first value that stays where it is.
func (st *trimStep) sortLog(log string, from period, seq uint64) error {
	s, more, end := st.shard, true, periodOf(apply.Horizon(st.Progress))
	c, err := s.channel(st.moment, log)
	mark, markErr := st.indexed(log)
	renewsBefore, renewErr := st.renewsBefore(log, c)
	if err = cmp.Or(err, markErr, renewErr); err != nil || from >= end {
		return err
	}
	return s.store.scan(st.moment, s.stretchKey(log, from), s.stretchKey(log, end), func(stretchKey, _ []byte) (bool, error) {
		p := period(binary.BigEndian.Uint32(stretchKey[len(stretchKey)-periodBytes:]))
		err := s.store.scan(st.moment, s.recordKey(p, log, seq), s.recordKey(p, log, pastLastSeq), func(key, value []byte) (bool, error) {
			if len(st.due)+len(st.ended) == indexSteps {
				st.next = slices.Clone(key)
			}
			record, _, err := decodeRecord(value)
			if more = err == nil && st.next == nil && record.ID().Seq() <= mark.Seq(); more {
				more, err = st.sortRecord(OldValue{log, slices.Clone(record)}, renewsBefore)
			}
			return more, err
		})
		return more, err
	})
}

func (st *trimStep) sortRecord(old OldValue, renewsBefore chain.Stamp) (goes bool, err error) {
	switch listed, err := st.lists(old.Log, old.Record); {
	case err != nil:
		return false, err
	case !listed:
		st.ended = append(st.ended, old)
	case hasValue(old.Record) && old.Record.ID().Stamp() < renewsBefore:
		st.due = append(st.due, old)
	default:
		return false, nil
	}
	return true, nil
}

func (s *Shard) trim(batch *pebble.Batch, v *View, ended []OldValue) error {
	logs, deleted := map[string]channel{}, map[leg]int{}
	for _, old := range ended {
		c, known := logs[old.Log]
		id, err := old.Record.ID(), error(nil)
		if !known {
			c, err = s.channel(s.store.db, old.Log)
		}
		if err != nil {
			return err
		} else if id.Seq() > min(c.gone.ID.Seq()+1, c.head.ID.Seq()) {
			continue
		}
		c.raiseGone(apply.Mark{ID: id, Hash: old.Record.Extend(c.gone.Hash)})
		logs[old.Log] = c
		deleted[leg{name: old.Log, period: periodOf(id.Stamp())}]++
		if err := s.deleteOld(batch, old, apply.Horizon(v.Progress)); err != nil {
			return err
		}
	}
	for stretch, count := range deleted {
		if err := s.deleteIfEmptied(batch, stretch, count); err != nil {
			return err
		}
	}
	for log, c := range logs {
		s.putChannel(batch, log, c)
	}
	return nil
}

func (s *Shard) deleteOld(batch *pebble.Batch, old OldValue, horizon chain.Stamp) error {
	id, sendKey := old.Record.ID(), s.nameKey(apply.NameOfRecord(old.Log, old.Record))
	p := periodOf(id.Stamp())
	_ = batch.Delete(s.keyOf(old.Log, id), nil)
	_ = batch.Delete(s.changeKey(old.Log, id.Seq()), nil)
	_ = batch.Delete(s.printKey(old.Log, id.Seq()), nil)
	ids, err := s.store.get(s.store.db, sendKey)
	if err == nil && !hasID(ids, func(other chain.ID) bool { return other.Stamp() >= horizon }) {
		_ = batch.Delete(sendKey, nil)
	}
	if hasValue(old.Record) {
		s.noteResidue(batch, p.in(old.Log)) // A snapshot has skipped the write that ended it.
	}
	return err
}

// deleteIfEmptied takes a stretch away if a batch deletes all its records. After a snapshot, those need not be in one row.
func (s *Shard) deleteIfEmptied(batch *pebble.Batch, of leg, deleted int) error {
	stored := 0
	err := s.store.scan(s.store.db, s.recordKey(of.period, of.name, 0), s.recordKey(of.period, of.name, pastLastSeq), func(_, _ []byte) (bool, error) {
		stored++
		return stored <= deleted, nil
	})
	if err != nil || stored > deleted {
		return err
	}
	return batch.Delete(s.stretchKey(of.name, of.period), nil)
}
