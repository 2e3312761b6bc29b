package store

import (
	"errors"
	"strings"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// MarkSource passes all of another seat's marks to take, some at a time and in the order of their channels' names.
type MarkSource func(take func([]*savepb.Mark) error) error

// Differences is another seat's state of only those channels in which it differs from this seat's, so that a
// shard's idle channels take no memory. The zero value is a seat that has the same as this one.
type Differences struct {
	// at is the stamp that this seat had applied.
	at chain.Stamp
	// theirs has the zero channel for each that the other seat lacks.
	theirs map[string]channel
}

// Differences reads another seat's marks beside this one's channels.
func (s *Shard) Differences(source MarkSource) (Differences, error) {
	v, err := s.View()
	if err != nil {
		return Differences{}, err
	}
	defer v.Close()
	d, after := Differences{chain.Stamp(v.Progress.Stamp), map[string]channel{}}, ""
	err = source(func(marks []*savepb.Mark) error {
		if len(marks) == 0 {
			return nil
		} else if marks[0].Channel <= after {
			return errors.New("another seat sent its marks out of order")
		}
		from := after
		after = marks[len(marks)-1].Channel
		return d.add(v, from, after, marks)
	})
	if err != nil {
		return d, err
	}
	return d, d.add(v, after, "", nil)
}

// add takes all the other seat's marks between two names, which are as in Heads.
func (d Differences) add(v *View, after, through string, marks []*savepb.Mark) error {
	some, err := parseMarks(marks)
	if err != nil {
		return err
	}
	_, err = v.eachHead(Heads{At: ^chain.Stamp(0), After: after, Through: through}, func(name string, here channel) error {
		if there := some[name]; there.head != here.head || there.gone != here.gone || there.tally != here.tally || there.tip() != here.head || here.tip() != here.head {
			d.theirs[name] = there
		}
		delete(some, name)
		return nil
	})
	for name, there := range some {
		// The copy lets go of the packet that brought the name.
		d.theirs[strings.Clone(name)] = there
	}
	return err
}

// of returns the other seat's state of a channel, given this seat's state of it in a later view.
func (d Differences) of(v *View, name string, here channel) (there channel, err error) {
	there, differs := d.theirs[name]
	switch {
	case differs:
		return there, nil
	case here.head.ID.Stamp() <= d.at:
		here.unstage()
		return here, nil
	}
	iterator, err := v.moment.NewIter(nil)
	if err != nil {
		return there, err
	}
	defer iterator.Close()
	there, err = (&finder{channel: here, name: name, view: v, iterator: iterator}).channelAt(d.at)
	if err != nil {
		return there, v.shard.store.events.check(err)
	}
	if there.unstage(); there.head.ID.Stamp() > d.at {
		// Retention has taken the head that both had, so the other seat lacks all that is left.
		there = channel{}
	}
	d.theirs[name] = there
	return there, nil
}
