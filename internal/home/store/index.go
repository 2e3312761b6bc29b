package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// The index follows from the state logs alone, so it is never transferred or recovered, and applying an entry never
// reads it. It is brought up to date behind the heads, in short steps, and each step erases the values that have ended.

// indexSteps bounds the records or entries of one step, since Apply waits while their values are erased.
const indexSteps = 128

var errIndexDropped = errors.New("the index of the state is being built afresh")

// indexStep is one change of the index. It reads what it needs before it holds Apply up.
type indexStep struct {
	*Shard
	view *View
	rows stepRows
	root indexRoot
	// taken counts the records.
	taken     uint64
	ended     []Post
	clearings []apply.Tombstone
	endings   []ending
	// restored are values that get their text back.
	restored []OldValue
}

func (s *Shard) stepIndex(fill func(*indexStep) error) error {
	s.indexing.Lock()
	defer s.indexing.Unlock()
	root, err := s.openIndex()
	if err != nil {
		return err
	}
	view, err := s.View()
	if err != nil {
		return err
	}
	defer view.Close()
	view.moment = view.moment.forManyReads()
	step := &indexStep{Shard: s, view: view, rows: stepRows{view.moment, map[string][]byte{}}, root: root}
	if err := fill(step); err != nil || len(step.rows.changed) == 0 && step.root == root {
		return err
	}
	step.rows.set(s.setKey(kindIndex), step.root.encode())
	if err := s.repair(step.commit); err != nil {
		return err
	}
	s.store.order.hear(s.number, step.endings)
	return nil
}

// openIndex begins an empty index, unless there is one of this epoch. A force can have changed any record.
func (s *Shard) openIndex() (root indexRoot, err error) {
	err = s.repair(func(batch *pebble.Batch) (err error) {
		if root, err = s.readRoot(s.store.db); err != nil || root.Generation != 0 && root.Epoch == s.epoch {
			return err
		}
		ends, err := s.store.setEnds(s.bounds(kindByPlace))
		root = indexRoot{Epoch: s.epoch, Generation: rand.Uint64() | 1, Tombstones: ends[s.number]}
		s.clear(batch, kindIndex)
		return cmp.Or(err, batch.Set(s.setKey(kindIndex), root.encode(), nil))
	})
	return root, err
}

func (st *indexStep) commit(batch *pebble.Batch) error {
	root, err := st.readRoot(st.store.db)
	if err != nil || root.Generation != st.root.Generation || root.Epoch != st.epoch || st.chosen {
		return cmp.Or(err, errIndexDropped)
	}
	if err := st.addTombstones(batch, st.clearings); err != nil {
		return err
	}
	if err := st.putRestored(batch, st.restored); err != nil {
		return err
	}
	st.rows.putIn(batch)
	return st.eraseEnded(batch)
}

// eraseEnded reads the records afresh, since a trim or a snapshot may have overtaken the step.
func (st *indexStep) eraseEnded(batch *pebble.Batch) error {
	if len(st.ended) == 0 {
		return nil
	}
	now, err := st.freeze()
	if err != nil {
		return err
	}
	defer now.close()
	periods := map[period]bool{}
	for _, ended := range st.ended {
		record, hash, err := st.recordIn(now, ended.Channel, ended.ID)
		if err != nil {
			return err
		} else if record != nil && !record.Erased() {
			put(batch, st.keyOf(ended.Channel, ended.ID), hash[:], chain.AppendErased(nil, record))
			periods[periodOf(ended.ID.Stamp()).in(ended.Channel)] = true
		}
	}
	for p := range periods {
		st.noteResidue(batch, p)
	}
	return nil
}

// indexThrough brings the index of one log at least as far as a seq.
func (s *Shard) indexThrough(ctx context.Context, log string, seq uint64) (err error) {
	for reached := uint64(0); err == nil && reached < seq; {
		err = cmp.Or(ctx.Err(), s.stepIndex(func(st *indexStep) (err error) {
			reached, err = st.follow(log, seq)
			return err
		}))
	}
	return err
}

// indexTogether takes the first of some logs to their heads in one step, and returns how many.
func (s *Shard) indexTogether(logs []string) (done int, _ error) {
	err := s.stepIndex(func(st *indexStep) error {
		for ; done < len(logs); done++ {
			c, err := st.channel(st.view.moment, logs[done])
			if err != nil {
				return err
			}
			if reached, err := st.followTo(logs[done], c, c.head.ID.Seq()); err != nil || reached < c.head.ID.Seq() {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return done, nil
}

// follow takes the log's next records, and returns the seq that it has reached.
func (st *indexStep) follow(log string, wanted uint64) (uint64, error) {
	c, err := st.channel(st.view.moment, log)
	if err != nil {
		return 0, err
	}
	return st.followTo(log, c, wanted)
}

func (st *indexStep) followTo(log string, c channel, wanted uint64) (uint64, error) {
	mark, err := st.indexedThrough(st.rows, log)
	head, gone, after := c.head.ID.Seq(), c.gone.ID.Seq(), mark.Seq()
	switch {
	case err != nil || after >= wanted || st.taken == indexSteps:
		return after, err
	case head < wanted:
		return after, errIndexDropped
	case after > 0 && after < gone:
		// A snapshot has skipped writes that its sender had trimmed.
		return after, cmp.Or(st.dropIndex(), errIndexDropped)
	case after < gone:
		if all, err := st.endLeftBehind(log, c.gone.ID); !all {
			return after, err
		}
		mark, after = c.gone.ID, gone
	}
	records, err := st.recordsAfter(log, c, after)
	for i := 0; err == nil && i < len(records); i++ {
		mark, err = records[i].ID(), st.take(log, records[i])
	}
	st.taken += uint64(len(records))
	st.rows.set(st.markKey(log), mark[:])
	return mark.Seq(), err
}

// recordsAfter returns as many as the step has room for. Most logs have gained only one, which needs no search.
func (st *indexStep) recordsAfter(log string, c channel, after uint64) (records []chain.Record, _ error) {
	if c.head.ID.Seq() == after+1 {
		if head, err := st.view.recordAt(log, c.head.ID); head != nil || err != nil {
			return []chain.Record{head}, err
		}
	}
	run, err := st.page(st.view.moment, log, after, min(after+indexSteps-st.taken, c.head.ID.Seq()))
	for seq := after + 1; err == nil && seq <= run.Through(); seq++ {
		records = append(records, run.Record(seq))
	}
	return records, err
}

func (st *indexStep) take(log string, record chain.Record) error {
	if !record.Deletes().IsZero() {
		return st.takeDeletion(log, record)
	} else if record.Lost() {
		st.rows.set(st.logRowKey(rowGivenUp, log), binary.BigEndian.AppendUint64(nil, record.ID().Seq()))
	}
	slot, isWrite, err := st.view.slotOf(log, record)
	if !isWrite || err != nil {
		return err // A lost record's force has ended every cursor.
	}
	last, err := st.heldIn(st.rows, log, slot)
	if err == nil && (last.id.IsZero() || record.Erased()) {
		err = st.noteLatest(log, slot, record)
	}
	if err != nil {
		return err
	}
	e := entry{log, slot.About, last.name, slot.Owner}
	write, garbled := keyed.Parse(string(record.Key()), record.Payload())
	if garbled == nil {
		e.name = write.Name
	}
	if e.name != "" {
		st.rows.set(st.changeKey(log, record.ID().Seq()), e.encode())
	}
	if write.Clears && write.About.Stamp() != slot.About.Stamp() {
		st.clearings = append(st.clearings, apply.NewClearing(log, slot, record.FirstID()))
	}
	if garbled == nil && !write.Clears {
		fate, err := st.view.fateOf(log, slot.About)
		if st.root.Unplaced = st.root.Unplaced || fate == messageUnknown; err != nil {
			return err
		} else if fate != messageGone {
			return st.setValue(e, slot, last, record)
		}
		st.ended = append(st.ended, Post{log, record.ID()})
		st.noteEnding(e, record.ID(), withdrawnValues)
	}
	if last.id.IsZero() {
		return nil
	}
	return st.remove(e, last.id)
}

func (st *indexStep) setValue(e entry, slot keyed.Slot, last slotValue, record chain.Record) (err error) {
	held := slotValue{id: record.ID(), name: e.name}
	if last.id.IsZero() {
		err = st.count(e, +1)
	} else {
		st.end(e, last.id, replacedValues)
		held.locked, err = st.keepPrint(e.log, last, record)
	}
	st.rows.set(st.entryKey(e), held.id[:])
	st.rows.set(st.slotKey(e.log, slot), held.encode())
	return err
}

// takeDeletion follows the erasure of a user, or a force that has lost the clearing of an entry.
func (st *indexStep) takeDeletion(log string, deletion chain.Record) error {
	value, err := st.view.recordAt(log, deletion.Deletes())
	slot, isWrite, slotErr := st.view.slotOf(log, value)
	last, name := chain.ID{}, ""
	if err = cmp.Or(err, slotErr); isWrite && err == nil {
		last, name, err = st.latestIn(st.rows, log, slot)
		err = cmp.Or(err, st.forgetMissing(log, slot, deletion.Deletes()))
	}
	switch e, change := (entry{log, slot.About, name, slot.Owner}), st.changeKey(log, deletion.ID().Seq()); {
	case err != nil:
		return err
	case last.IsZero():
		// The value was erased before it was indexed here, and another seat may have served it.
		st.rows.set(change, []byte{})
		st.noteEnding(e, deletion.Deletes(), withdrawnValues)
	case last == deletion.Deletes():
		st.rows.set(change, e.encode())
		return st.remove(e, last)
	}
	return nil
}

// remove takes an entry out, and ends its value.
func (st *indexStep) remove(e entry, value chain.ID) error {
	st.rows.delete(st.entryKey(e))
	st.rows.delete(st.slotKey(e.log, e.slot()))
	st.end(e, value, withdrawnValues)
	return st.count(e, -1)
}

func (st *indexStep) end(e entry, value chain.ID, how purgeQueue) {
	st.rows.delete(st.changeKey(e.log, value.Seq()))
	st.ended = append(st.ended, Post{e.log, value})
	st.noteEnding(e, value, how)
}

func (st *indexStep) noteEnding(e entry, value chain.ID, how purgeQueue) {
	st.endings = append(st.endings, ending{hashEntry(st.entryKey(e)), periodOf(value.Stamp()).in(e.log), how})
}

func (st *indexStep) count(e entry, change int64) error {
	return cmp.Or(st.add(st.totalKey(e.log), change), st.add(st.countKey(e), change),
		st.add(st.ownerKey(e.log, keyed.Slot{About: e.about, Owner: e.owner}), change))
}

func (st *indexStep) add(key []byte, change int64) error {
	count, err := st.countAt(st.rows, key)
	if count += uint64(change); count == 0 {
		st.rows.delete(key)
	} else {
		st.rows.set(key, binary.BigEndian.AppendUint64(nil, count))
	}
	return err
}
