package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// Damage can hide records from the count that a migration makes, and can add none. So of two seats' tallies at one head, the higher is right.

var errOtherCutoff = errors.New("counts of posts differ, and cannot be compared until both seats have applied the same cutoffs")

// tallyAt returns a channel's tally as it was at a seq. Its trailing is zero if a post has come since.
func (s *Shard) tallyAt(from reader, name string, c channel, seq uint64) (tally, error) {
	then, head := c.tally, c.head.ID.Seq()
	if then.trailing -= min(then.trailing, head-seq); then.others == 0 || seq == head {
		return then, nil
	}
	err := s.scanRecords(from, name, seq+1, head, func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err == nil && !record.CountsAsPost() {
			then.others--
		}
		return then.others > 0, err
	})
	return then, err
}

// Recount takes over the higher tallies that a comparison has found in a seat whose heads agree with this one's, and which had applied a cutoff.
func (v *View) Recount(c *Comparison, cutoff chain.Stamp) error {
	for _, mark := range c.recounts {
		theirs, err := parseMark(mark)
		if err == nil && theirs.tally.others > 0 {
			err = v.shard.repair(func(batch *pebble.Batch) error { return v.raiseTally(batch, mark.Channel, theirs, cutoff) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *View) raiseTally(batch *pebble.Batch, name string, theirs channel, theirCutoff chain.Stamp) error {
	s, seq := v.shard, theirs.head.ID.Seq()
	c, err := s.channel(s.store.db, name)
	if err != nil || s.epoch != v.Epoch || seq < c.gone.ID.Seq() || seq > c.head.ID.Seq() {
		return err
	}
	mine, err := s.tallyAt(s.store.db, name, c, seq)
	if err != nil || mine.others >= theirs.tally.others {
		return err
	} else if theirCutoff < s.uncountedBefore {
		return errOtherCutoff
	}
	c.tally.others += theirs.tally.others - mine.others
	if since := c.head.ID.Seq() - seq; c.tally.trailing >= since {
		c.tally.trailing = max(c.tally.trailing, theirs.tally.trailing+since)
	}
	s.store.events.logger.Warn("took a channel's count of posts from another seat", "shard", s.number, "channel", name)
	s.putChannel(batch, name, c)
	return nil
}
