package store

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Stamps ascend through a shard's log, so two seats that have both applied a stamp must have had the same heads at it.

// HeadsAt returns the marks of a page of the channels after a name, as they were at a stamp that has been applied.
func (v *View) HeadsAt(at chain.Stamp, after string) (marks []*savepb.Mark, err error) {
	err = v.eachHeadAt(at, after, func(name string, c channel) bool {
		marks = append(marks, c.mark(name))
		return len(marks) < MarksPerPage
	})
	return marks, err
}

// eachHeadAt goes on for as long as visit returns true. Where retention has taken a head, it gives the last one taken.
func (v *View) eachHeadAt(at chain.Stamp, after string, visit func(name string, c channel) bool) error {
	if uint64(at) < v.Progress.Import.GetStamp() {
		return errImportedSince
	}
	lower, upper := v.shard.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer iterator.Close()
	err = v.shard.eachChannelAfter(v.moment, after, func(name string, c channel) (bool, error) {
		f := &finder{channel: c, name: name, view: v, iterator: iterator}
		seq := max(f.count(func(id chain.ID) bool { return id.Stamp() <= at }), c.gone.ID.Seq())
		id := f.idAt(seq)
		if f.err != nil {
			return false, f.err
		}
		if seq < c.head.ID.Seq() {
			run, err := v.shard.page(v.moment, name, seq, seq)
			if err != nil {
				return false, err
			}
			if c.tally, err = v.shard.tallyAt(v.moment, name, c, seq); err != nil {
				return false, err
			}
			c.head = apply.Mark{ID: id, Hash: run.Hash()}
		}
		return visit(name, channel{head: c.head, gone: c.gone, tally: c.tally}), nil
	})
	return v.shard.store.events.check(err)
}

// Comparison takes another seat's marks a page at a time, so its memory does not grow with the number of channels.
type Comparison struct {
	apply.Difference
	// At is a stamp that both seats have applied.
	At chain.Stamp

	// after is the last channel compared.
	after string
	// recounts are the marks whose tallies may be higher than this seat's.
	recounts []*savepb.Mark
}

// Compare takes the next marks, in the order of their names. None stand for the end.
func (v *View) Compare(c *Comparison, marks []*savepb.Mark) error {
	theirs, err := parseMarks(marks)
	if err != nil || c.At == 0 {
		return err
	}
	after := c.after
	if len(marks) > 0 {
		c.after = marks[len(marks)-1].Channel
	}
	err = v.eachHeadAt(c.At, after, func(name string, mine channel) bool {
		if len(marks) > 0 && name > c.after {
			return false
		}
		c.add(name, mine, theirs[name])
		delete(theirs, name)
		return true
	})
	for name, other := range theirs {
		c.add(strings.Clone(name), channel{}, other)
	}
	return err
}

func (c *Comparison) add(name string, mine, theirs channel) {
	if max(mine.head.ID.Stamp(), theirs.head.ID.Stamp()) <= c.At {
		c.Add(name, mine.head, theirs.head)
	}
	higher := theirs.tally.others > mine.tally.others || theirs.tally.others > 0 && theirs.head != mine.head
	if higher && c.Difference == (apply.Difference{}) {
		c.recounts = append(c.recounts, theirs.mark(name))
	}
}

// Disputes signals that another seat's history has been seen to differ from this one's. That does not say which is wrong.
func (s *Shard) Disputes() <-chan struct{} { return s.disputes }

func (s *Shard) dispute(name string, seq uint64) error {
	select {
	case s.disputes <- struct{}{}:
	default:
	}
	return fmt.Errorf("channel %q differs from the other seat's at seq %d", name, seq)
}

// Unproven reports whether the state counts only once it has been compared with both other seats'.
func (s *Shard) Unproven() (bool, error) {
	value, err := s.store.get(s.store.db, prefix(kindUnproven, s.number, 0))
	return value != nil, err
}

// shownShort is the value of kindUnproven once another seat has been seen to have more.
const shownShort = "\x02"

// ShownShort reports whether the state is unproven for that reason, and not only yet to be compared.
func (s *Shard) ShownShort() (bool, error) {
	value, err := s.store.get(s.store.db, prefix(kindUnproven, s.number, 0))
	return string(value) == shownShort, err
}

// SetUnproven records what a comparison has shown, unless its epoch is over.
func (s *Shard) SetUnproven(epoch uint32, unproven bool) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	key := prefix(kindUnproven, s.number, 0)
	was, err := s.store.get(s.store.db, key)
	if err != nil || epoch != s.epoch || unproven && string(was) == shownShort || !unproven && was == nil {
		return err
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if unproven {
		_ = batch.Set(key, []byte(shownShort), nil)
	} else {
		s.putUnproven(batch, false)
	}
	return s.commitState(batch, pebble.Sync)
}

func (s *Shard) putUnproven(batch *pebble.Batch, unproven bool) {
	if key := prefix(kindUnproven, s.number, 0); unproven {
		_ = batch.Set(key, []byte{1}, nil)
	} else {
		_ = batch.Delete(key, nil)
	}
}

// NoKeys is a range that Range accepts, and that is always empty.
func (s *Shard) NoKeys() Rot {
	lower := prefix(kindName, s.number, 0)
	return Rot{s.number, lower, append(prefix(kindName, s.number, 1), 0)}
}
