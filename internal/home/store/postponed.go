package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// postponementsPerMark take 3 KB, so a snapshot's packet can be full of such marks.
const postponementsPerMark = 128

// postponement is of one entry that a force has saved later than it was logged. Its messages have the stamps
// that follow After, up to Through. In the log they had those that follow Logged.
type postponement struct{ After, Through, Logged chain.Stamp }

// postponements ascend. They are not in Progress, which is written again with every batch.
type postponements []postponement

// loggedAt returns the stamp that a message had in the log, or its own if it is not known to have had another.
func (all postponements) loggedAt(stamp chain.Stamp) chain.Stamp {
	i, _ := slices.BinarySearchFunc(all, stamp, func(p postponement, stamp chain.Stamp) int { return cmp.Compare(p.Through, stamp) })
	if i < len(all) && all[i].After < stamp {
		return all[i].Logged + stamp - all[i].After
	}
	return stamp
}

// PostponedTo implements admit.Ledger.
func (s *Shard) PostponedTo(logged chain.Stamp, by *savepb.End) (chain.Stamp, error) {
	all, err := s.readPostponements(s.store.db)
	for _, p := range all {
		ofThatForce := by.Stamp < uint64(p.Through) && uint64(p.Through) <= by.Founded
		if ofThatForce && p.Logged < logged && logged-p.Logged <= p.Through-p.After {
			return p.After + logged - p.Logged, nil
		}
	}
	return 0, err
}

// postponedIn compares what a force has saved with the stamps that its entries had in the log.
func postponedIn(founded *apply.Changes, logged []chain.Stamp) (all postponements) {
	var end chain.Stamp
	for i, stamp := range logged {
		step, through := founded.Steps[i], chain.Stamp(founded.Progress.Stamp)
		if i+1 < len(founded.Steps) {
			through = founded.Steps[i+1].From
		}
		start := max(founded.Steps[0].From, end, stamp)
		if step.Saves && start < step.To {
			all = append(all, postponement{step.To, through, start})
		}
		end = start + through - step.To
	}
	return all
}

func (all postponements) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, all)
	return data
}

func decodePostponements(data []byte) (postponements, error) {
	all := make(postponements, len(data)/binary.Size(postponement{}))
	if read, err := binary.Decode(data, binary.BigEndian, all); err != nil || read != len(data) {
		return nil, damaged("a shard's postponements have %d bytes", len(data))
	}
	return all, nil
}

func (s *Shard) readPostponements(from reader) (postponements, error) {
	value, err := s.store.get(from, prefix(kindPostponed, s.number, 0))
	if err != nil {
		return nil, err
	}
	all, err := decodePostponements(value)
	return all, s.store.events.check(err)
}

func (s *Shard) putPostponements(batch *pebble.Batch, all postponements) {
	if key := prefix(kindPostponed, s.number, 0); len(all) == 0 {
		_ = batch.Delete(key, nil)
	} else {
		_ = batch.Set(key, all.encode(), nil)
	}
}

// addPostponements also lets go of those whose messages have expired.
func (s *Shard) addPostponements(batch *pebble.Batch, founded *apply.Changes, logged []chain.Stamp) error {
	all, err := s.readPostponements(s.store.db)
	if err != nil {
		return err
	}
	all = append(all, postponedIn(founded, logged)...)
	all = slices.DeleteFunc(all, func(p postponement) bool { return uint64(p.Through) < founded.Progress.Cutoff })
	s.putPostponements(batch, all)
	return nil
}
