package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Stamps ascend through a shard's log, so two seats that have both applied a stamp must have had the same heads at it.

// Heads selects some channels' heads, as they were at a stamp that has been applied. Where retention has taken
// such a head, the last one taken stands in for it.
type Heads struct {
	At chain.Stamp
	// The channels are those whose names sort after After, and no later than Through unless that is empty.
	After, Through string
	// Limit is how many of them at most, unless it is 0.
	Limit int
}

// eachHead visits the channels in the order of their names. If it stops at the limit, it returns the last name.
func (v *View) eachHead(heads Heads, visit func(name string, c channel) error) (through string, err error) {
	lower, upper := v.shard.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return "", err
	}
	defer iterator.Close()
	if _, upper = v.shard.bounds(kindChannel); heads.Through != "" {
		upper = v.shard.channelKey(heads.Through + "\x00")
	}
	seen := 0
	err = v.shard.store.scan(v.moment, v.shard.channelKey(heads.After+"\x00"), upper, func(key, value []byte) (bool, error) {
		name := string(key[prefixBytes:])
		c, err := decodeChannel(value)
		if err == nil && c.head.ID.Stamp() > heads.At {
			c, err = (&finder{channel: c, name: name, view: v, iterator: iterator}).channelAt(heads.At)
		}
		if err != nil {
			return false, err
		}
		if seen++; seen == heads.Limit {
			through = name
		}
		return through == "", visit(name, c)
	})
	return through, err
}

// channelAt returns the channel with the head and the tally that it had at a stamp.
func (f *finder) channelAt(at chain.Stamp) (channel, error) {
	c, v := f.channel, f.view
	seq := max(f.count(func(id chain.ID) bool { return id.Stamp() <= at }), c.gone.ID.Seq())
	id := f.idAt(seq)
	if f.err != nil || seq == c.head.ID.Seq() {
		return c, f.err
	}
	run, err := v.shard.page(v.moment, f.name, seq, seq)
	if err != nil {
		return c, err
	}
	c.tally, err = v.shard.tallyAt(v.moment, f.name, c, seq)
	c.head = apply.Mark{ID: id, Hash: run.Hash()}
	return c, err
}

// TellHeads returns the digest of some heads, and passes each as a mark to tell, unless that is nil.
func (v *View) TellHeads(heads Heads, tell func(*savepb.Mark) error) (*savepb.HeadsPage, error) {
	digest := sha256.New()
	var text []byte
	through, err := v.eachHead(heads, func(name string, c channel) error {
		if c.head.ID.IsZero() {
			// The other seat need not have heard of the channel yet.
			return nil
		}
		text = append(append(appendName(text[:0], name), c.head.ID[:]...), c.head.Hash[:]...)
		text = binary.BigEndian.AppendUint64(text, c.tally.others)
		if digest.Write(text); tell == nil {
			return nil
		}
		return tell(channel{head: c.head, gone: c.gone, tally: c.tally}.mark(name))
	})
	return &savepb.HeadsPage{Through: []byte(through), Digest: digest.Sum(nil)}, err
}

// Compare adds to a difference what another seat has told of some heads, with the cutoff and level that it had.
// It mends any count of posts that those marks show to be wrong.
func (v *View) Compare(d *apply.Difference, heads Heads, marks []*savepb.Mark, asOf *savepb.Progress) error {
	theirs, err := parseMarks(marks)
	if err != nil {
		return err
	}
	add := func(name string, here, there apply.Mark) {
		if max(here.ID.Stamp(), there.ID.Stamp()) <= heads.At {
			d.Add(name, here, there)
		}
	}
	_, err = v.eachHead(heads, func(name string, here channel) error {
		there := theirs[name]
		delete(theirs, name)
		switch add(name, here.head, there.head); {
		case here.head != there.head || here.tally.others >= there.tally.others:
			return nil
		case !countAlike(asOf, v.Progress):
			return errOtherCutoff
		}
		return v.raiseTally(name, there)
	})
	for name, there := range theirs {
		add(name, apply.Mark{}, there.head)
	}
	return err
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
