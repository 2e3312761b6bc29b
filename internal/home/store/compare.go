package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Stamps ascend through a shard's log, so two seats that have both applied a stamp must have had the same heads at it.

// HeadsAt returns every channel's mark as it was at a stamp that has been applied. Where retention has
// taken that head, it gives the last one taken.
func (v *View) HeadsAt(at chain.Stamp) (marks []*savepb.Mark, err error) {
	lower, upper := v.shard.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	err = v.shard.eachChannel(v.moment, func(name string, c channel) error {
		f := &finder{channel: c, name: name, view: v, iterator: iterator}
		seq := max(f.count(func(id chain.ID) bool { return id.Stamp() <= at }), c.gone.ID.Seq())
		id := f.idAt(seq)
		if f.err != nil {
			return f.err
		}
		if seq < c.head.ID.Seq() {
			run, err := v.shard.page(v.moment, name, seq, seq)
			if err != nil {
				return err
			}
			if c.tally, err = v.shard.tallyAt(v.moment, name, c, seq); err != nil {
				return err
			}
			c.head = apply.Mark{ID: id, Hash: run.Hash()}
		}
		marks = append(marks, channel{head: c.head, gone: c.gone, tally: c.tally}.mark(name))
		return nil
	})
	return marks, v.shard.store.events.check(err)
}

// Compare takes another seat's marks as they were at a stamp that both have applied.
func (v *View) Compare(marks []*savepb.Mark, at chain.Stamp) (d apply.Difference, err error) {
	if at == 0 {
		return d, nil
	}
	own, err := v.HeadsAt(at)
	if err != nil {
		return d, err
	}
	mine, myErr := parseMarks(own)
	theirs, err := parseMarks(marks)
	for _, channels := range [...]map[string]channel{mine, theirs} {
		for name := range channels {
			if here, there := mine[name].head, theirs[name].head; max(here.ID.Stamp(), there.ID.Stamp()) <= at {
				d.Add(name, here, there)
			}
		}
	}
	return d, errors.Join(err, myErr)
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

// SetUnproven records what a comparison has shown, unless its epoch is over.
func (s *Shard) SetUnproven(epoch uint32, unproven bool) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if was, err := s.Unproven(); err != nil || was == unproven || epoch != s.epoch {
		return err
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	s.putUnproven(batch, unproven)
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
