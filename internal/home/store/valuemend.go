package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A missing value comes back from any copy that has it, of whatever history, since the erased record has the hash of its text.

// ValuesPerLoan make about half a megabyte at most.
const ValuesPerLoan = indexSteps

// Borrow returns what other copies have of some records.
type Borrow func(wanted []Post) []OldValue

// LendValues returns those of some writes that the store's copy of a shard has with their text. It needs no seat.
func (s *Store) LendValues(number uint32, wanted []Post) (lent []OldValue, _ error) {
	shard := &Shard{store: s, number: number}
	for _, write := range wanted[:min(len(wanted), ValuesPerLoan)] {
		record, _, err := shard.record(write.Channel, write.ID)
		if err = unlessRotten(err); err != nil {
			return nil, err
		} else if record != nil && wire.IsStateLog(write.Channel) && hasText(record) {
			lent = append(lent, OldValue{write.Channel, record})
		}
	}
	return lent, nil
}

// IndexAll brings the index as far as all that has been applied, so that it knows every missing value.
func (s *Shard) IndexAll(ctx context.Context) error {
	used := false
	_, upper := s.bounds(kindChannel)
	err := s.store.scan(s.store.db, s.channelKey(wire.StateLogPrefix), upper, func(_, _ []byte) (bool, error) {
		used = true
		return false, nil
	})
	if used {
		_, _, err = s.indexAll(ctx, 0)
	}
	return err
}

// MendValues takes a page of the values that the index has found missing, and returns those that it could not borrow.
// It starts at from, and returns where to go on, or nil at the end.
func (s *Shard) MendValues(ctx context.Context, from []byte, borrow Borrow) (lost []Post, next []byte, err error) {
	var rows [][]byte
	lower, upper := s.setKey(kindIndex, []byte{rowMissing}), s.setKey(kindIndex, []byte{rowMissing + 1})
	logs, err := s.logsWithMissing(s.store.db)
	if len(logs) == 0 || err != nil {
		return nil, nil, err
	}
	err = s.store.scan(s.store.db, append(lower, from...), upper, func(key, value []byte) (bool, error) {
		if len(rows) == ValuesPerLoan {
			next = slices.Clone(key[len(lower):])
			return false, nil
		}
		write, err := parseMissing(key, value)
		rows, lost = append(rows, slices.Clone(key)), append(lost, write)
		return true, err
	})
	for i := 0; err == nil && i < len(lost); i++ {
		if i == 0 || lost[i].Channel != lost[i-1].Channel {
			_, err = s.indexToHead(ctx, lost[i].Channel)
		}
	}
	if err == nil {
		lost, err = s.settleMissing(rows, nil)
	}
	if err == nil && len(lost) > 0 {
		lost, err = s.settleMissing(rows, borrow(lost))
	}
	return lost, next, err
}

// RestoreValue keeps a stranded record if that is a missing value. The other seats then borrow it.
func (s *Shard) RestoreValue(ctx context.Context, value OldValue) error {
	if !hasValue(value.Record) {
		return nil
	} else if missing, err := s.Misses(ctx, Post{value.Log, value.Record.ID()}); !missing {
		return err
	}
	v, err := s.View()
	if err != nil {
		return err
	}
	slot, _, err := v.slotOf(value.Log, value.Record)
	if v.Close(); err == nil {
		_, err = s.settleMissing([][]byte{s.missingKey(value.Log, slot)}, []OldValue{value})
	}
	return err
}

// settleMissing takes out those of some rows whose values have ended or are offered, and returns the others' writes.
func (s *Shard) settleMissing(rows [][]byte, offered []OldValue) (left []Post, _ error) {
	err := s.stepIndex(func(st *indexStep) error {
		for _, key := range rows {
			if write, err := st.settleRow(key, offered); err != nil {
				return err
			} else if !write.ID.IsZero() {
				left = append(left, write)
			}
		}
		return nil
	})
	return left, err
}

func (st *indexStep) settleRow(key []byte, offered []OldValue) (none Post, _ error) {
	id, err := st.store.get(st.rows, key)
	if id == nil {
		return none, err
	}
	write, err := parseMissing(key, id)
	if err != nil {
		return none, err
	}
	own, missing, err := st.view.misses(write)
	if err != nil {
		return none, err
	} else if !missing {
		return none, cmp.Or(st.finishErasure(write.Channel, own), st.setMissing(write.Channel, key, chain.ID{}))
	}
	// A force that was called off may have mended it already.
	value := textAmong(append(slices.Clip(offered), OldValue{write.Channel, own}), write.Channel, own)
	if value == nil {
		return write, nil
	}
	st.restored = append(st.restored, value...)
	return none, cmp.Or(st.setMissing(write.Channel, key, chain.ID{}), st.take(write.Channel, value[0].Record))
}

// finishErasure has the shard log the deletion of a value that this copy took for erased with its user, so that all seats agree.
func (st *indexStep) finishErasure(log string, write chain.Record) error {
	slot, isWrite := keyed.SlotOfRecord(write)
	if !isWrite {
		return nil
	}
	values := st.endedValues(expiry.Cutoff{})
	w, err := values.judge(log, slot, write.FirstID())
	if err != nil {
		return err
	}
	// It may itself be a clearing, which stays.
	cleared, err := values.isCleared(w)
	erased, erasedErr := values.isErased(w)
	if erased && !cleared {
		st.clearings = append(st.clearings, apply.NewTombstone(log, write, nil))
	}
	return cmp.Or(err, erasedErr)
}

// restores reports whether a record is another with its text.
func restores(offered, own chain.Record) bool {
	return hasText(offered) && offered.Extend(chain.Hash{}) == own.Extend(chain.Hash{})
}

// textAmong returns the one offer that restores a record, or nil.
func textAmong(offered []OldValue, log string, own chain.Record) []OldValue {
	for i, o := range offered {
		if own != nil && o.Log == log && o.Record.ID() == own.ID() && restores(o.Record, own) {
			return offered[i : i+1]
		}
	}
	return nil
}

// putRestored looks again, since a deletion or a snapshot may have come meanwhile.
func (s *Shard) putRestored(batch *pebble.Batch, values []OldValue) error {
	for _, value := range values {
		own, hash, err := s.record(value.Log, value.Record.ID())
		ended, endedErr := s.endedValues(expiry.Cutoff{}).hasWrite(value.Log, value.Record)
		if err = cmp.Or(err, endedErr); err != nil || ended || own == nil || !restores(value.Record, own) {
			return cmp.Or(err, errIndexDropped)
		}
		put(batch, s.keyOf(value.Log, own.ID()), hash[:], value.Record)
		s.revised = append(s.revised, value.Log)
	}
	return nil
}

// MendSurvivorsValues is MendValues for all of the copy from which a force is about to begin an epoch, and so to replace the others.
// That has no index to go by, and takes a pass through its state logs. It returns how many it could not borrow.
func (s *Shard) MendSurvivorsValues(ctx context.Context, borrow Borrow) (lost int, _ error) {
	wanted, err := s.erasedLatestWrites(ctx)
	for some := range slices.Chunk(wanted, ValuesPerLoan) {
		if err != nil {
			break
		}
		offered := borrow(some)
		err = s.repair(func(batch *pebble.Batch) error {
			for _, write := range some {
				own, _, err := s.record(write.Channel, write.ID)
				value := textAmong(offered, write.Channel, own)
				lost += 1 - len(value)
				if err = cmp.Or(err, s.putRestored(batch, value)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return lost, err
}

// erasedLatestWrites leaves out those that have ended.
func (s *Shard) erasedLatestWrites(ctx context.Context) (writes []Post, _ error) {
	erased := map[writtenEntry]chain.ID{}
	err := s.eachRecordFrom(ctx, s.periodKey(statePeriods, 0), func(log string, record chain.Record) error {
		slot, isWrite := keyed.SlotOfRecord(record)
		if e := (writtenEntry{log, slot.NameHash, slot.Owner, slot.About.Stamp()}); isWrite && record.Erased() {
			erased[e] = record.ID()
		} else if isWrite {
			delete(erased, e)
		}
		return nil
	})
	values := s.endedValues(s.Cutoff())
	for e, id := range erased {
		record, _, readErr := s.record(e.log, id)
		ended, endedErr := values.hasWrite(e.log, record)
		if err = cmp.Or(err, unlessRotten(readErr), unlessRotten(endedErr)); record != nil && !ended {
			writes = append(writes, Post{e.log, id})
		}
	}
	slices.SortFunc(writes, func(a, b Post) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return writes, err
}
