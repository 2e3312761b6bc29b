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

// The index follows from the state logs alone, so it is never transferred, compared or recovered, and applying an entry never
// reads it. It is brought up to date behind the heads, in short steps, and each step erases the values that have ended.

// indexSteps bounds the records or entries of one step, since Apply waits while their values are erased.
const indexSteps = 128

var errIndexDropped = errors.New("the index of the state is being built afresh")

// indexStep is one change of the index. It reads what it needs before it holds Apply up.
type indexStep struct {
	*Shard
	view *View
	// rows reads through to the database.
	rows      *pebble.Batch
	root      indexRoot
	ended     []Post
	clearings []apply.Tombstone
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
	step := &indexStep{Shard: s, view: view, rows: s.store.db.NewIndexedBatch(), root: root}
	defer step.rows.Close()
	if err := fill(step); err != nil || step.rows.Empty() && step.root == root {
		return err
	}
	_ = step.rows.Set(s.setKey(kindIndex), step.root.encode(), nil)
	return s.repair(step.commit)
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
	periods := map[period]bool{}
	for _, ended := range st.ended {
		record, hash, err := st.record(ended.Channel, ended.ID)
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
	return batch.Apply(st.rows, nil)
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

// follow takes the log's next records, and returns the seq that it has reached.
func (st *indexStep) follow(log string, wanted uint64) (uint64, error) {
	c, err := st.channel(st.view.moment, log)
	mark, markErr := st.indexedThrough(st.rows, log)
	head, gone, after := c.head.ID.Seq(), c.gone.ID.Seq(), mark.Seq()
	switch {
	case err != nil || markErr != nil || after >= wanted:
		return after, cmp.Or(err, markErr)
	case head < wanted:
		return after, errIndexDropped
	case after > 0 && after < gone:
		// A snapshot has skipped writes that its sender had trimmed.
		return after, cmp.Or(st.dropIndex(), errIndexDropped)
	case after < gone:
		mark, after = c.gone.ID, gone
	}
	run, err := st.page(st.view.moment, log, after, min(after+indexSteps, head))
	for seq := after + 1; err == nil && seq <= run.Through(); seq++ {
		mark, err = run.Record(seq).ID(), st.take(log, run.Record(seq))
	}
	return mark.Seq(), cmp.Or(err, st.rows.Set(st.markKey(log), mark[:], nil))
}

func (st *indexStep) take(log string, record chain.Record) error {
	if !record.Deletes().IsZero() {
		return st.takeDeletion(log, record)
	}
	slot, isWrite, err := st.view.slotOf(log, record)
	if !isWrite || err != nil {
		return err // A lost record's force has ended every cursor.
	}
	id := record.ID()
	last, name, err := st.latestIn(st.rows, log, slot)
	e := entry{log, slot.About, name, slot.Owner}
	write, garbled := keyed.Parse(string(record.Key()), record.Payload())
	if !last.IsZero() {
		err = st.remove(e, last)
	}
	if garbled == nil {
		e.name = write.Name
	}
	if err == nil && e.name != "" {
		err = st.rows.Set(st.changeKey(log, id.Seq()), e.encode(), nil)
	}
	if write.Clears && write.About.Stamp() != slot.About.Stamp() {
		st.clearings = append(st.clearings, apply.NewClearing(log, slot, record.FirstID()))
	}
	if err != nil || garbled != nil || write.Clears {
		return err
	}
	fate, err := st.view.fateOf(log, slot.About)
	if st.root.Unplaced = st.root.Unplaced || fate == messageUnknown; err != nil || fate == messageGone {
		st.ended = append(st.ended, Post{log, id})
		return err
	}
	_ = st.rows.Set(st.entryKey(e), id[:], nil)
	_ = st.rows.Set(st.slotKey(log, slot), append(id[:], e.name...), nil)
	return st.count(e, +1)
}

// takeDeletion follows the erasure of a user, or a force that has lost the clearing of an entry.
func (st *indexStep) takeDeletion(log string, deletion chain.Record) error {
	value, err := st.view.recordAt(log, deletion.Deletes())
	slot, isWrite, slotErr := st.view.slotOf(log, value)
	last, name := chain.ID{}, ""
	if err = cmp.Or(err, slotErr); isWrite && err == nil {
		last, name, err = st.latestIn(st.rows, log, slot)
	}
	switch e, change := (entry{log, slot.About, name, slot.Owner}), st.changeKey(log, deletion.ID().Seq()); {
	case err != nil:
		return err
	case last.IsZero():
		// The value was erased before it was indexed here, and another seat may have served it.
		return st.rows.Set(change, nil, nil)
	case last == deletion.Deletes():
		return cmp.Or(st.remove(e, last), st.rows.Set(change, e.encode(), nil))
	}
	return nil
}

// remove takes an entry out, and ends its value.
func (st *indexStep) remove(e entry, value chain.ID) error {
	_ = st.rows.Delete(st.entryKey(e), nil)
	_ = st.rows.Delete(st.slotKey(e.log, e.slot()), nil)
	_ = st.rows.Delete(st.changeKey(e.log, value.Seq()), nil)
	st.ended = append(st.ended, Post{e.log, value})
	return st.count(e, -1)
}

func (st *indexStep) count(e entry, change int64) error {
	for _, key := range [...][]byte{st.totalKey(e.log), st.countKey(e), st.ownerKey(e.log, keyed.Slot{About: e.about, Owner: e.owner})} {
		count, err := st.countAt(st.rows, key)
		if err != nil {
			return err
		} else if count += uint64(change); count == 0 {
			_ = st.rows.Delete(key, nil)
		} else {
			_ = st.rows.Set(key, binary.BigEndian.AppendUint64(nil, count), nil)
		}
	}
	return nil
}
