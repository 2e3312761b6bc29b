package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// reconciliation makes the channels of a gathered shard agree with its records. Any key may be missing, or have an old value.
type reconciliation struct {
	*Shard
	batch    *pebble.Batch
	channels map[string]*reconciled
	holes    []Hole
	// rehash has each channel's first seq whose hash does not follow from the one before.
	rehash  map[string]uint64
	newest  chain.ID
	blanked apply.Blanked
	// copyProgress is empty if it has been lost.
	copyProgress *savepb.Progress
	// keepsAll is set if nothing of the shard is known to have expired.
	keepsAll bool
	// deletions has, by channel, the IDs of those that the tombstones remember.
	deletions map[string][]chain.ID
	// extended is set once other sources have added something. earlier has the first that they put before each headless channel.
	extended bool
	earlier  map[string]chain.ID
}

// reconciled is a channel as it was found, and how far its records have been followed.
type reconciled struct {
	channel
	last   apply.Mark
	period period
	// seen is the tally of the records that have been followed.
	seen tally
	// headless is set if only records were found of it.
	headless bool
}

func (s *Shard) reconcile(ctx context.Context, blanked apply.Blanked) (*reconciliation, error) {
	var progress savepb.Progress
	if err := s.read(s.store.db, kindProgress, &progress); err != nil {
		return nil, err
	}
	r := &reconciliation{Shard: s, channels: map[string]*reconciled{}, rehash: map[string]uint64{}, blanked: blanked, earlier: map[string]chain.ID{}}
	r.copyProgress, r.keepsAll = &progress, apply.CutoffOf(&progress).IsZero() && (progress.Index > 0 || !s.store.folder.Map().HasRetention())
	return r, s.repair(func(batch *pebble.Batch) error {
		r.batch = batch
		s.clear(batch, kindStretch)
		err := s.eachChannel(s.store.db, func(name string, c channel) error {
			r.channels[name] = &reconciled{channel: c, last: c.gone}
			r.keepsAll = r.keepsAll && (progress.Index > 0 || c.gone.ID.IsZero())
			return nil
		})
		err = cmp.Or(err, r.recallDeletions())
		lower, upper := s.bounds(kindRecord)
		err = cmp.Or(err, s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) {
			r.take(key, value)
			return true, ctx.Err()
		}))
		for name, c := range r.channels {
			r.finish(name, c)
		}
		return err
	})
}

func follows(id, last chain.ID) bool {
	return id.Seq() > last.Seq() && id.Stamp() > last.Stamp() && id.Epoch() >= last.Epoch()
}

func (r *reconciliation) take(key, value []byte) {
	_, name, _, keyErr := parseRecordKey(key)
	record, mark, err := decodeRecord(value)
	if keyErr != nil || err != nil || !bytes.Equal(key, r.keyOf(name, mark.ID)) {
		_ = r.batch.Delete(key, nil)
		return
	}
	c, seq := r.channelOf(name, mark.ID), mark.ID.Seq()
	if staged := !c.staged.ID.IsZero() && seq > c.head.ID.Seq(); staged || !follows(mark.ID, c.last.ID) {
		_ = r.batch.Delete(key, nil)
		return
	}
	// An earlier pass has left the blanked posts erased.
	if !record.LacksSaltTag() {
		delete(r.blanked, apply.NameOfRecord(name, record))
	}
	if record.Extend(c.last.Hash) != mark.Hash {
		r.rehash[name] = cmp.Or(r.rehash[name], seq)
		if blanked(record) {
			erased := chain.EraseBlanked(record)
			if put(r.batch, key, mark.Hash[:], erased); erased.LacksSaltTag() {
				r.blanked[apply.NameOfRecord(name, record)] = true
			}
		}
	}
	if c.seen = c.seen.with(record, 0); seq > c.head.ID.Seq() {
		c.tally = c.tally.with(record, 0)
	}
	r.advance(name, c, mark, seq-1)
}

// channelOf takes what came before the first record of a channel whose head is lost for expired, if anything has.
// Otherwise that is a hole like any other.
func (r *reconciliation) channelOf(name string, first chain.ID) *reconciled {
	if r.channels[name] == nil {
		c := &reconciled{headless: true}
		c.gone = r.guessGone(first)
		c.last, r.channels[name] = c.gone, c
	}
	return r.channels[name]
}

func (r *reconciliation) guessGone(first chain.ID) (gone apply.Mark) {
	if first.Seq() > 1 && !r.keepsAll {
		gone.ID = chain.NewID(first.Stamp()-1, r.number, first.Epoch(), first.Seq()-1)
	}
	return gone
}

// advance moves a channel to a mark. It lacks any records that it has not had, through a seq.
func (r *reconciliation) advance(name string, c *reconciled, to apply.Mark, lacksThrough uint64) {
	p, next := periodOf(to.ID.Stamp()), c.last.ID.Seq()+1
	if next <= lacksThrough {
		r.holes = append(r.holes, Hole{leg{name, p, next, lacksThrough}})
		c.countLost(r.deletions[name], to.ID, lacksThrough)
	}
	if p != c.period {
		r.putStretch(r.batch, name, stretch{p, next})
	}
	c.last, c.period = to, p
}

func (r *reconciliation) finish(name string, c *reconciled) {
	if follows(c.head.ID, c.last.ID) {
		r.advance(name, c, c.head, c.head.ID.Seq())
	}
	// The folder may be of a format that had no tallies.
	if c.head = c.last; c.seen.others > c.tally.others {
		c.tally = c.seen
	}
	c.unstage()
	r.putChannel(r.batch, name, c.channel)
	if c.head.ID.Compare(r.newest) > 0 {
		r.newest = c.head.ID
	}
}

func (r *reconciliation) recallDeletions() error {
	r.deletions = map[string][]chain.ID{}
	return r.EachTombstone(func(t apply.Tombstone) error {
		if t.Deletion != nil {
			r.deletions[t.Channel] = append(r.deletions[t.Channel], t.Deletion.ID())
		}
		return nil
	})
}

// countLost tallies the deletions that lay in a hole, which would otherwise pass for lost posts.
func (c *reconciled) countLost(deletions []chain.ID, next chain.ID, through uint64) {
	var seqs []uint64
	for _, id := range deletions {
		if follows(id, c.last.ID) && id.Seq() <= through && id.Epoch() == next.Epoch() && id.Stamp() <= next.Stamp() {
			seqs = append(seqs, id.Seq())
		}
	}
	slices.Sort(seqs)
	for _, seq := range slices.Compact(seqs) {
		if c.seen.others++; seq > c.head.ID.Seq() {
			c.tally.others++
		}
	}
}
