package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A record's hash is the same with its text and without, so the chains cannot show that a copy has erased a live value. The index
// does: it notes each entry whose latest write is erased. Unless the set says that this has ended, the value is missing, and no
// read may take the entry for absent. See journal/missing-values.md.

// ErrValueMissing fails a read that would have to leave a value out.
var ErrValueMissing = errors.New("this copy has lost a value of the state, which `shardline network check` reports")

func (s *Shard) logRowKey(row byte, log string) []byte {
	return appendName(s.setKey(kindIndex, []byte{row}), log)
}

func (s *Shard) missingAboutKey(log string, about chain.ID) []byte {
	return binary.BigEndian.AppendUint64(s.logRowKey(rowMissing, log), uint64(about.Stamp()))
}

func (s *Shard) missingKey(log string, slot keyed.Slot) []byte {
	return append(appendName(s.missingAboutKey(log, slot.About), slot.Owner), slot.NameHash...)
}

// parseMissing reads a row.
func parseMissing(key, value []byte) (Post, error) {
	const logAt = prefixBytes + 2
	if len(key) < logAt || len(key) < logAt+int(key[logAt-1]) {
		return Post{}, damaged("a key of the index has %d bytes", len(key))
	}
	return Post{string(key[logAt:][:key[logAt-1]]), chain.IDFromBytes(value)}, nil
}

// noteLatest takes a write to a slot, in place of any erased one.
func (st *indexStep) noteLatest(log string, slot keyed.Slot, write chain.Record) error {
	// An import brings erased writes only to hold their send keys. Those have no sender.
	if !write.Erased() || uint64(write.ID().Stamp()) <= st.view.Progress.Import.GetStamp() && write.Sender() == (identity.Key{}) {
		return st.setMissing(log, st.missingKey(log, slot), chain.ID{})
	}
	fate, err := st.view.fateOf(log, slot.About)
	if st.root.Unplaced = st.root.Unplaced || fate == messageUnknown; fate != messageKept || err != nil {
		return err
	}
	return st.setMissing(log, st.missingKey(log, slot), write.ID())
}

// setMissing deletes the row for a zero ID.
func (st *indexStep) setMissing(log string, key []byte, id chain.ID) error {
	was, err := st.store.get(st.rows, key)
	switch {
	case err != nil || was == nil && id.IsZero():
		return err
	case id.IsZero():
		st.rows.delete(key)
		return st.add(st.logRowKey(rowMissingTotal, log), -1)
	}
	if st.rows.set(key, id[:]); was != nil {
		return nil
	}
	return st.add(st.logRowKey(rowMissingTotal, log), +1)
}

func (st *indexStep) forgetMissing(log string, slot keyed.Slot, value chain.ID) error {
	id, err := st.store.get(st.rows, st.missingKey(log, slot))
	if chain.IDFromBytes(id) != value {
		return err
	}
	return st.setMissing(log, st.missingKey(log, slot), chain.ID{})
}

// lists reports whether the index has a record as its entry's latest write, with its value or without.
func (v *View) lists(log string, record chain.Record) (bool, error) {
	s := v.shard
	if hasValue(record) {
		change, err := s.store.get(v.moment, s.changeKey(log, record.ID().Seq()))
		return change != nil, err
	} else if !record.Erased() {
		return false, nil
	}
	slot, isWrite, err := v.slotOf(log, record)
	if !isWrite || err != nil {
		return false, err
	}
	held, _, err := s.latestIn(v.moment, log, slot)
	if !held.IsZero() || err != nil {
		return held == record.ID(), err
	}
	missing, err := s.store.get(v.moment, s.missingKey(log, slot))
	return chain.IDFromBytes(missing) == record.ID(), err
}

// isCurrent reports whether no record of the log has ended a write.
func (s *Shard) isCurrent(ctx context.Context, write Post) (bool, error) {
	head, err := s.indexToHead(ctx, write.Channel)
	if err != nil {
		return false, err
	}
	v, err := s.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	if mark, err := v.indexed(write.Channel); err != nil || mark.Seq() < head {
		return false, cmp.Or(err, errIndexDropped)
	}
	record, err := v.recordAt(write.Channel, write.ID)
	if record == nil {
		return false, err
	}
	return v.lists(write.Channel, record)
}

// Misses reports whether a write's value is missing.
func (s *Shard) Misses(ctx context.Context, write Post) (missing bool, _ error) {
	if current, err := s.isCurrent(ctx, write); !current || err != nil {
		return false, err
	}
	v, err := s.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	record, missing, err := v.misses(write)
	return missing && record.Erased(), err
}

// misses reports whether the erased latest write of an entry should have its value. It returns that record, if the copy has it.
func (v *View) misses(write Post) (record chain.Record, missing bool, err error) {
	s, log := v.shard, write.Channel
	record, err = v.recordAt(log, write.ID)
	givenUp, countErr := s.countAt(v.moment, s.logRowKey(rowGivenUp, log))
	slot, isWrite, slotErr := v.slotOf(log, record)
	// What the operator has given up in a force may have been the write that replaced it.
	if err = cmp.Or(err, countErr, slotErr); err != nil || !isWrite || givenUp > write.ID.Seq() {
		return record, false, err
	}
	if fate, err := v.fateOf(log, slot.About); fate != messageKept || err != nil {
		return record, false, err
	}
	ended, err := s.endedValues(apply.CutoffOf(v.Progress)).hasWrite(log, record)
	return record, !ended && err == nil, err
}

// checkNoneMissing fails if a value is missing under a prefix of a log's rows.
func (v *View) checkNoneMissing(log string, prefix []byte) error {
	s := v.shard
	if count, err := s.countAt(v.moment, s.logRowKey(rowMissingTotal, log)); count == 0 {
		return err
	}
	return s.store.scan(v.moment, prefix, pastNames(prefix), func(_, id []byte) (bool, error) {
		_, missing, err := v.misses(Post{log, chain.IDFromBytes(id)})
		if missing {
			err = v.explainMissing(log)
		}
		return err == nil, err
	})
}

// explainMissing returns errValueEnded while the index has yet to take records, one of which may have ended the value.
func (v *View) explainMissing(log string) error {
	c, err := v.shard.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	if err = cmp.Or(err, markErr); err != nil || mark != c.head.ID {
		return cmp.Or(err, errValueEnded)
	}
	return fmt.Errorf("channel %.80q: %w", wire.ChannelOf(log), ErrValueMissing)
}

// logsWithMissing lists those that have such rows.
func (s *Shard) logsWithMissing(from reader) (logs []string, _ error) {
	lower, upper := s.setKey(kindIndex, []byte{rowMissingTotal}), s.setKey(kindIndex, []byte{rowMissingTotal + 1})
	err := s.store.scan(from, lower, upper, func(key, _ []byte) (bool, error) {
		row, err := parseMissing(key, nil)
		logs = append(logs, row.Channel)
		return true, err
	})
	return logs, err
}
