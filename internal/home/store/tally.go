package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Formats up to 6 kept no tally, and by their end each seat may have swept another part of what had expired. All seats
// must still come to one count. So every record from before the last cutoff that those formats logged counts as a post.

// A count is as wide as a seq. No other part of a channel's state has a size that is not a multiple of 8.
const (
	countBytes = 5
	tallyBytes = 2 * countBytes
)

// tally counts a channel's records that are not posts: all up to its head, and those that follow its newest post.
type tally struct{ others, trailing uint64 }

func (c channel) posts() uint64 { return c.head.ID.Seq() - c.tally.others }

func (t tally) with(record chain.Record, countedFrom chain.Stamp) tally {
	switch {
	case record.CountsAsPost():
		return tally{t.others, 0}
	case record.ID().Stamp() < countedFrom:
		return tally{t.others, t.trailing + 1}
	}
	return tally{t.others + 1, t.trailing + 1}
}

func (t tally) withRun(run chain.Run, countedFrom chain.Stamp) tally {
	for seq := run.After() + 1; seq <= run.Through(); seq++ {
		t = t.with(run.Record(seq), countedFrom)
	}
	return t
}

func (t tally) encode() []byte {
	if t == (tally{}) {
		return nil
	}
	count := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n)[8-countBytes:] }
	return append(count(t.others), count(t.trailing)...)
}

// cutTally takes the tally off the end of a channel's state, if it has one.
func cutTally(state []byte) (rest []byte, t tally) {
	at := len(state) - tallyBytes
	if at < 0 || at%8 != 0 {
		return state, t
	}
	count := func(data []byte) uint64 {
		return binary.BigEndian.Uint64(append(make([]byte, 8-countBytes, 8), data[:countBytes]...))
	}
	// An empty tally is never stored.
	if t = (tally{count(state[at:]), count(state[at+countBytes:])}); t == (tally{}) {
		return state, t
	}
	return state[:at], t
}

// uncount takes the stored records that an earlier format's entries are about to expire out of the tallies.
func (s *Shard) uncount(batch *pebble.Batch, cutoff chain.Stamp) error {
	from := chain.Stamp(s.progress.Cutoff)
	if cutoff <= from {
		return nil
	}
	s.uncountedBefore = cutoff
	s.noteUncounted(s.epoch, cutoff)
	return s.eachChannel(s.store.db, func(name string, c channel) error {
		if c.tally.others == 0 {
			return nil
		}
		before := c.tally
		err := s.scanRecords(s.store.db, name, c.gone.ID.Seq()+1, c.head.ID.Seq(), func(value []byte) (bool, error) {
			record, mark, err := decodeRecord(value)
			if err != nil || mark.ID.Stamp() >= cutoff {
				return false, err
			}
			if mark.ID.Stamp() >= from && !record.CountsAsPost() {
				c.tally.others--
			}
			return c.tally.others > 0, nil
		})
		if err != nil || c.tally == before {
			return err
		}
		s.grown[name] = c
		return batch.Set(s.channelKey(name), c.encode(), nil)
	})
}

// countPosts gives tallies to a store whose format had none. A spare is taken back first, and written again when its seat starts.
func countPosts(s *Store) error {
	s.events.logger.Info("reading every message once, to count the posts")
	for number := range uint32(len(s.parts)) {
		if _, err := s.SettleSpare(number, math.MaxUint32); err != nil {
			return err
		}
		if err := s.shard(number).countPosts(); err != nil {
			return err
		}
	}
	// No baton would show the loss of a write-ahead log with the tallies.
	return s.db.Flush()
}

func (s *Shard) countPosts() error {
	var progress savepb.Progress
	epoch, _, err := s.store.Holds(s.number)
	if err = cmp.Or(err, s.read(s.store.db, kindProgress, &progress)); err != nil {
		return err
	}
	s.noteUncounted(epoch, chain.Stamp(progress.Cutoff))
	others, err := s.keptNonPosts(chain.Stamp(progress.Cutoff))
	rots, rotsErr := s.Rots()
	if err = cmp.Or(err, rotsErr); err != nil {
		return err
	}
	return s.repair(func(batch *pebble.Batch) error {
		if slices.ContainsFunc(rots, Rot.HasRecords) {
			// The comparison that ends the doubt brings what this count has missed.
			s.putUnproven(batch, true)
		}
		for name, seqs := range others {
			c, err := s.channel(s.store.db, name)
			if err != nil {
				return err
			}
			if counted := tallyOf(seqs, c.head.ID.Seq()); counted != c.tally {
				c.tally = counted
				s.putChannel(batch, name, c)
			}
		}
		return nil
	})
}

// tallyOf takes the seqs of records that are not posts. Some may repeat, or be only staged.
func tallyOf(seqs []uint64, head uint64) (t tally) {
	for _, seq := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(seqs)))) {
		if seq <= head {
			t.others++
		}
		if seq == head-t.trailing {
			t.trailing++
		}
	}
	return t
}

// keptNonPosts returns their seqs by channel. The set of deletions stands in for any damaged table.
func (s *Shard) keptNonPosts(cutoff chain.Stamp) (map[string][]uint64, error) {
	others := map[string][]uint64{}
	note := func(name string, record chain.Record) {
		if !record.CountsAsPost() && record.ID().Stamp() >= cutoff {
			others[name] = append(others[name], record.ID().Seq())
		}
	}
	err := s.eachRecord(context.Background(), func(name string, record chain.Record) error {
		note(name, record)
		return nil
	})
	rots, rotsErr := s.Rots()
	if err = cmp.Or(err, rotsErr); err != nil || len(rots) == 0 {
		return others, err
	}
	err = s.EachTombstone(func(t apply.Tombstone) error {
		if t.Deletion == nil {
			return nil
		}
		// The set also has deletions that a force has lost.
		if reach, err := s.reachIn(t.Deletion.ID().Epoch()); err != nil || reach < t.Deletion.ID().Stamp() {
			return err
		}
		if stored, _, err := s.record(t.Channel, t.Deletion.ID()); stored == nil && !errors.Is(err, ErrRotten) {
			return err
		}
		note(t.Channel, t.Deletion)
		return nil
	})
	if errors.Is(err, ErrRotten) {
		return others, nil
	}
	return others, err
}
