package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// After a force a seat keeps the posts whose hashes the survivor has too. They become staged, just as if a snapshot had
// brought them and been cut short, so they count only once one has ended. See journal/bugs/aged-force-stalls-for-whole-refill.md.

// CheckForKeeping reads all of a copy from before a force. It fails unless that could stand in for a snapshot's records.
// Hashes do not show whether a text is still there, so only the copy's own deletions may have taken any.
func (s *Shard) CheckForKeeping(ctx context.Context) error {
	a := audit{Shard: s, wait: untilDone(ctx), inherited: true, erased: map[Post]apply.Tombstone{}}
	if err := a.run(s.bounds(kindRecord)); err != nil {
		return err
	}
	if lacking := len(a.erased) + a.lost; lacking > 0 {
		return fmt.Errorf("the copy lacks the text of %d messages that it has not deleted", lacking)
	}
	return cmp.Or(s.checkStretchesHaveHeads(), s.checkNoRots())
}

// checkStretchesHaveHeads finds the records of a spare that has lost heads. Nothing would check or drop those.
func (s *Shard) checkStretchesHaveHeads() error {
	lower, upper := s.bounds(kindStretch)
	checked := ""
	return s.store.scan(s.store.db, lower, upper, func(key, _ []byte) (bool, error) {
		name := string(key[prefixBytes+1 : len(key)-periodBytes])
		if name == checked {
			return true, nil
		}
		checked = name
		c, err := s.channel(s.store.db, name)
		if err == nil && c.tip().ID.IsZero() {
			err = fmt.Errorf("channel %q has messages and no head", name)
		}
		return true, err
	})
}

func (s *Shard) checkNoRots() error {
	rots, err := s.Rots()
	if err == nil && len(rots) > 0 {
		return errors.New("the copy has a damaged table")
	}
	return err
}

// SharedThrough returns the stamp at which to compare heads with a survivor that has come so far. It is zero if the survivor
// does not descend from the copy's epoch, or lacks so much that dropping that piece by piece would burden the store.
func (s *Shard) SharedThrough(survivor *savepb.Progress) chain.Stamp {
	s.changing.Lock()
	defer s.changing.Unlock()
	end, own := chain.Stamp((&View{Progress: survivor}).cutOf(s.epoch).GetStamp()), chain.Stamp(s.progress.Stamp)
	if periodOf(own) > periodOf(end)+1 || s.progress.Import.GetClosed() {
		return 0
	}
	return min(own, end)
}

// discardMessages keeps what leads to the survivor's heads. Without those, or in any doubt, it keeps nothing.
func (s *Shard) discardMessages(batch *pebble.Batch, shared replica.MarkPages) error {
	if shared != nil {
		keeping := s.store.db.NewBatch()
		defer keeping.Close()
		err := cmp.Or(s.stageShared(keeping, shared), s.checkNoRots())
		if err == nil {
			return batch.Apply(keeping, nil)
		}
		s.store.events.logger.Warn("keeping none of the copy from before the force", "shard", s.number, "error", err)
	}
	s.clearMessages(batch)
	return nil
}

func (s *Shard) stageShared(batch *pebble.Batch, shared replica.MarkPages) error {
	s.clearHeads(batch)
	// Each seat trims its state logs when it likes, and may have erased a value for a write that the force has lost.
	_, upper := s.bounds(kindRecord)
	_ = batch.DeleteRange(s.periodKey(statePeriods, 0), upper, nil)
	statePeriodsSeen := map[period]bool{}
	return s.eachChannelBeside(shared, func(name string, c, theirs channel) error {
		if wire.IsStateLog(name) {
			return s.dropStretches(batch, name, statePeriodsSeen)
		}
		last, err := s.lastShared(name, c, theirs.head)
		if err != nil {
			return err
		}
		if !last.ID.IsZero() {
			s.putChannel(batch, name, channel{staged: last, stagedAfter: c.gone.ID.Seq()})
		}
		return s.dropPastHead(batch, name, &channel{head: last})
	})
}

// dropStretches follows the deletion of a state log's records, and has each of their periods purged.
func (s *Shard) dropStretches(batch *pebble.Batch, name string, noted map[period]bool) error {
	return s.store.scan(s.store.db, s.stretchKey(name, 0), s.stretchKey(name, everyPeriod), func(key, _ []byte) (bool, error) {
		if p := period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])).in(name); !noted[p] {
			noted[p] = true
			s.noteResidue(batch, p)
		}
		return true, batch.Delete(key, nil)
	})
}

// lastShared returns the last stored record through which a channel is just as the survivor had it, or zero.
func (s *Shard) lastShared(name string, c channel, theirs apply.Mark) (apply.Mark, error) {
	gone, seq := c.gone.ID.Seq(), theirs.ID.Seq()
	if seq <= gone || seq > c.head.ID.Seq() {
		return apply.Mark{}, nil
	}
	if own, err := s.markAt(name, seq); err != nil || own != theirs {
		return apply.Mark{}, cmp.Or(err, fmt.Errorf("channel %q differs from the survivor's at seq %d", name, seq))
	}
	// The survivor may lack a later deletion, and its message must be as the survivor has it.
	err := s.scanRecords(s.store.db, name, seq+1, c.head.ID.Seq(), func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err == nil && record.Deletes().Seq() > gone {
			seq = min(seq, record.Deletes().Seq()-1)
		}
		return true, err
	})
	if err != nil || seq == gone {
		return apply.Mark{}, err
	}
	return s.markAt(name, seq)
}
