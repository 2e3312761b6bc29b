package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A snapshot is the records that another seat lacks. Applied state is committed, so one seat's
// channel is a prefix of another's, and its head says all that it has. The records are staged
// past the heads, where nothing reads them, and one batch then moves the heads.

// View is a shard's state at one moment.
type View struct {
	// Progress is how far the log had been applied.
	Progress *savepb.Progress
	// Epoch is the epoch of that log.
	Epoch uint32

	shard    *Shard
	snapshot *pebble.Snapshot
}

// View holds the state still until Close.
func (s *Shard) View() (*View, error) {
	v := &View{Progress: new(savepb.Progress), shard: s, snapshot: s.store.db.NewSnapshot()}
	var hard savepb.Hard
	if err := errors.Join(s.read(v.snapshot, kindProgress, v.Progress), s.read(v.snapshot, kindHard, &hard)); err != nil {
		v.Close()
		return nil, err
	}
	v.Epoch = hard.Epoch
	return v, nil
}

// Close releases the View.
func (v *View) Close() { _ = v.snapshot.Close() }

// Marks returns the Mark of every channel.
func (v *View) Marks() (marks []*savepb.Mark, err error) {
	lower, upper := v.shard.bounds(kindChannel)
	err = v.shard.store.scan(v.snapshot, lower, upper, func(key, value []byte) (bool, error) {
		c, err := decodeChannel(value)
		marks = append(marks, &savepb.Mark{Channel: string(key[prefixBytes:]), Head: encodeMark(c.head), Gone: encodeMark(c.gone)})
		return true, err
	})
	return marks, err
}

// Missing passes send what a seat with the given marks lacks, and returns the marks that then
// change, and one for the gaps.
func (v *View) Missing(theirs []*savepb.Mark, send func(channel string, run chain.Run) error) ([]*savepb.Mark, error) {
	heads := map[string]uint64{}
	for _, mark := range theirs {
		head, err := decodeMark(mark.Head)
		if err != nil {
			return nil, err
		}
		heads[mark.Channel] = head.ID.Seq()
	}
	marks, err := v.Marks()
	if err != nil {
		return nil, err
	}
	changed := marks[:0]
	for _, mark := range marks {
		head, _ := decodeMark(mark.Head)
		gone, _ := decodeMark(mark.Gone)
		if head.ID.Seq() <= heads[mark.Channel] {
			continue
		}
		changed = append(changed, mark)
		for after := max(heads[mark.Channel], gone.ID.Seq()); after < head.ID.Seq(); {
			run, err := v.shard.page(v.snapshot, mark.Channel, after, head.ID.Seq())
			if err == nil {
				err = send(mark.Channel, run)
			}
			if err != nil {
				return nil, err
			}
			after = run.Through()
		}
	}
	gaps, err := v.shard.readGaps(v.snapshot)
	return append(changed, &savepb.Mark{Channel: gapsMark, Head: encodeGaps(gaps)}), err
}

// Stage stores records of a snapshot. They count once a Rebuild has installed its manifest.
func (s *Shard) Stage(epoch uint32, channel string, run chain.Run) error {
	s.staging.Lock()
	defer s.staging.Unlock()
	if epoch != s.epoch {
		return errors.New("the shard's epoch has changed")
	}
	head, err := s.Head(channel)
	if err != nil {
		return err
	}
	if seq := head.ID.Seq(); seq >= run.After() && seq <= run.Through() && run.HashAt(seq) != head.Hash {
		return s.store.events.check(damaged("channel %q differs from the leader's at seq %d", channel, seq))
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	s.putRun(batch, channel, run.Since(head.ID.Seq()))
	return batch.Commit(pebble.NoSync)
}

func (s *Shard) putMarks(batch *pebble.Batch, marks []*savepb.Mark) error {
	for _, mark := range marks {
		if mark.Channel == gapsMark {
			gaps, err := decodeGaps(mark.Head)
			if err != nil {
				return err
			}
			s.putGaps(batch, gaps)
			continue
		}
		c, err := s.channel(s.store.db, mark.Channel)
		head, headErr := decodeMark(mark.Head)
		gone, goneErr := decodeMark(mark.Gone)
		if err := errors.Join(err, headErr, goneErr); err != nil {
			return err
		}
		if c.head = head; gone.ID.Seq() > c.gone.ID.Seq() {
			c.gone = gone
		}
		_ = batch.Set(s.channelKey(mark.Channel), c.encode(), nil)
	}
	return nil
}
