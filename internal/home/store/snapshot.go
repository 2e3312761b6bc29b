package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A snapshot is the records that another seat lacks. Applied state is committed, so one seat's
// channel is a prefix of another's, and its tip says all that it has. The records are staged
// past the heads, where nothing reads them, and one batch then moves the heads. What has been
// staged holds for the rest of the epoch, so a transfer from any leader goes on from there.

var errEpochChanged = errors.New("the shard's epoch has changed")

// Stage stores records of a snapshot. They count once a Rebuild has installed its manifest.
func (s *Shard) Stage(epoch uint32, name string, run chain.Run) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if epoch != s.epoch || s.chosen {
		return errEpochChanged
	}
	c, err := s.channel(s.store.db, name)
	if err != nil {
		return err
	}
	if err := s.checkRun(name, c.head, run); err != nil || run.Len() == 0 || run.Through() <= c.head.ID.Seq() {
		return err
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if differs := s.checkRun(name, c.staged, run); differs != nil {
		// Two senders disagree. The next snapshot begins at the head.
		if err := s.dropPastHead(batch, name, &c); err != nil {
			return err
		}
		return errors.Join(differs, s.commitState(batch, pebble.NoSync))
	}
	if run, err = s.withoutLateText(name, run.Since(c.head.ID.Seq())); err != nil {
		return err
	}
	current := periodOf(run.Record(run.After() + 1).ID().Stamp())
	s.store.events.volumes.noteRecords(s.number, current.in(name), periodOf(lastOf(run).ID.Stamp()).in(name), uint64(run.Bytes()))
	first, err := s.store.get(s.store.db, s.stretchKey(name, current))
	if err != nil {
		return err
	}
	if len(first) != 8 || binary.BigEndian.Uint64(first) > run.After()+1 {
		current = everyPeriod
	}
	if err := s.putRun(batch, name, current, run); err != nil {
		return err
	}
	if run.After() != c.staged.ID.Seq() {
		c.stagedAfter = run.After()
	}
	c.staged = lastOf(run)
	s.putChannel(batch, name, c)
	return s.commitState(batch, pebble.NoSync)
}

// CheckStaged checks, before a snapshot is installed, that what is stored leads to each of its heads.
func (s *Shard) CheckStaged(marks replica.MarkPages) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return marks.Each(s.checkStagedFor)
}

func (s *Shard) checkStagedFor(mark *savepb.Mark) error {
	if mark.Channel == gapsMark {
		return nil
	}
	c, err := s.channel(s.store.db, mark.Channel)
	theirs, markErr := parseMark(mark)
	if err := errors.Join(err, markErr); err != nil {
		return err
	}
	head := theirs.head
	if head == c.head || head == theirs.gone || head.ID.Seq() < c.head.ID.Seq() {
		return nil
	}
	hash := c.staged.Hash
	if head.ID.Seq() < c.staged.ID.Seq() {
		if _, hash, err = s.record(mark.Channel, head.ID); err != nil {
			return err
		}
	}
	if hash != head.Hash || c.stagedAfter != pastLastSeq && c.stagedAfter > max(c.head.ID.Seq(), theirs.gone.ID.Seq()) {
		return s.dispute(mark.Channel, head.ID.Seq())
	}
	return nil
}

// redoStagedDeletions carries out again those that a head is about to pass.
func (s *Shard) redoStagedDeletions(batch *pebble.Batch, name string, after, through uint64) error {
	return s.scanRecords(s.store.db, name, after+1, through, func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err == nil && !record.Deletes().IsZero() {
			err = s.eraseStored(batch, name, record.Deletes())
		}
		return true, err
	})
}

// putMarks takes an empty batch, which it gives its whole size at once: one that grows by doubling takes up to three times that.
func (s *Shard) putMarks(batch *pebble.Batch, manifest *replica.Manifest) error {
	const slack = 64 << 10
	if err := batch.SetRepr(append(make([]byte, 0, manifest.MarkBytes+slack), batch.Repr()...)); err != nil {
		return err
	}
	var encodedPostponements []byte
	return manifest.Marks.Each(func(mark *savepb.Mark) error {
		if mark.Channel != gapsMark {
			return s.putMark(batch, mark)
		} else if len(mark.Gone) > 0 {
			encodedPostponements = append(encodedPostponements, mark.Gone...)
			return nil
		}
		gaps, err := decodeGaps(mark.Head)
		if err != nil {
			return err
		}
		postponed, err := decodePostponements(encodedPostponements)
		if err != nil {
			return err
		}
		s.putGaps(batch, gaps)
		s.putPostponements(batch, postponed)
		return nil
	})
}

func (s *Shard) putMark(batch *pebble.Batch, mark *savepb.Mark) error {
	c, err := s.channel(s.store.db, mark.Channel)
	theirs, markErr := parseMark(mark)
	if err := errors.Join(err, markErr); err != nil {
		return err
	}
	if c.takeGone(theirs); c.stagedAfter == pastLastSeq {
		if err := s.redoStagedDeletions(batch, mark.Channel, max(c.head.ID.Seq(), c.gone.ID.Seq()), theirs.head.ID.Seq()); err != nil {
			return err
		}
	}
	if theirs.head.ID.Seq() > c.head.ID.Seq() || theirs.head == c.head {
		c.moveHead(theirs.head, theirs.tally)
	}
	s.putChannel(batch, mark.Channel, c)
	return nil
}
