package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A damaged-N folder can have deletions without tombstones: in its log, or in the records of a format that had no sets.
// Only the whole copy shows whether such a deletion was allowed, and what it deleted. So the purge's reading merely
// collects clues, and the shard is put together in a scratch database for those that the bridge's set does not explain.

const firstFormatWithSets = 6

// clues are one folder's.
type clues struct {
	// format is 0 if the label is lost.
	format byte
	// epochs has that of each shard's copy.
	epochs  map[uint32]uint32
	targets map[chain.ID]clue
}

// clue says why a message may have been deleted.
type clue struct {
	// erased is set if its record is, and applied if that of its deletion has been seen.
	erased, applied bool
	// logged is the stamp of the last entry that asks for its deletion.
	logged chain.Stamp
}

func newClues() *clues { return &clues{epochs: map[uint32]uint32{}, targets: map[chain.ID]clue{}} }

// take is shown each sound key and value.
func (c *clues) take(key, value []byte) {
	switch {
	case len(key) < prefixBytes || len(value) == 0:
	case bytes.Equal(key, labelKey):
		c.format = max(c.format, completedLabel(value)[0])
	case key[0] == kindHard:
		var hard savepb.Hard
		_ = hard.UnmarshalVTUnsafe(value) // One that is garbled has epoch 0.
		c.epochs[shardOf(key)] = max(c.epochs[shardOf(key)], hard.Epoch)
	case key[0] == kindLog && len(value) > 8:
		c.takeEntry(value[8:])
	case key[0] == kindRecord:
		if record, _, err := decodeRecord(value); err == nil && record.Erased() {
			c.add(record.ID(), clue{erased: true})
		} else if err == nil && !record.Deletes().IsZero() {
			c.add(record.Deletes(), clue{applied: true})
		}
	}
}

func (c *clues) takeEntry(data []byte) {
	var batch savepb.Batch
	_ = batch.UnmarshalVTUnsafe(data) // A false clue only costs time.
	for _, encoded := range batch.Sends {
		var send wire.Content
		if err := send.UnmarshalVTUnsafe(encoded); err == nil && send.Deletes() {
			c.add(chain.IDFromBytes(send.Payload), clue{logged: chain.Stamp(batch.Stamp)})
		}
	}
}

func (c *clues) add(target chain.ID, more clue) {
	had := c.targets[target]
	c.targets[target] = clue{had.erased || more.erased, had.applied || more.applied, max(had.logged, more.logged)}
}

func (c *clues) merge(other *clues) {
	c.format = max(c.format, other.format)
	for shard, epoch := range other.epochs {
		c.epochs[shard] = max(c.epochs[shard], epoch)
	}
	for target, more := range other.targets {
		c.add(target, more)
	}
}

// harvest adds to the sets what one folder's clues lead to.
func (s *Store) harvest(ctx context.Context, m *netmap.Map, paths []string, c *clues, cutoffOf func(shard uint32) expiry.Cutoff) error {
	wanted := map[uint32]map[chain.ID]bool{}
	for id, clue := range c.targets {
		if int(id.Shard()) >= len(m.Shards) {
			continue
		}
		shard, epoch := s.shard(id.Shard()), c.epochs[id.Shard()]
		known, err := shard.tombstonesAt(id.Stamp())
		passed, passedErr := shard.reachIn(epoch)
		// From that format on, a record may be erased only because it has expired.
		certain := clue.applied || clue.erased && c.format > 0 && c.format < firstFormatWithSets
		switch err = cmp.Or(err, passedErr); {
		case err != nil:
			return err
		case id.Stamp() < cutoffOf(id.Shard()).All || slices.ContainsFunc(known, func(t apply.Tombstone) bool { return t.Message.ID() == id }):
			delete(c.targets, id)
		case !certain && (clue.logged == 0 || clue.logged < passed):
			delete(c.targets, id)
		case certain || epoch < m.Shards[id.Shard()].Epoch: // Until a force, the shard's own log decides on an entry.
			if wanted[id.Shard()] == nil {
				wanted[id.Shard()] = map[chain.ID]bool{}
			}
			wanted[id.Shard()][id] = true
		}
	}
	for number, ids := range wanted {
		if err := s.shard(number).harvestFrom(ctx, m, paths, ids); err != nil {
			return err
		}
		maps.DeleteFunc(c.targets, func(id chain.ID, _ clue) bool { return ids[id] })
	}
	return nil
}

// reachIn returns the stamp through which the bridge's own copy has what an epoch committed.
func (s *Shard) reachIn(epoch uint32) (chain.Stamp, error) {
	var hard savepb.Hard
	var progress savepb.Progress
	err := errors.Join(s.read(s.store.db, kindHard, &hard), s.read(s.store.db, kindProgress, &progress))
	end, _ := (&View{Epoch: hard.Epoch, Progress: &progress}).endOf(epoch)
	return min(end, chain.Stamp(progress.Stamp)), err
}

// harvestFrom adds the tombstones of those among some messages that the copy in some files has deleted, or is about to.
func (s *Shard) harvestFrom(ctx context.Context, m *netmap.Map, paths []string, wanted map[chain.ID]bool) error {
	found, err := s.remainsIn(ctx, paths)
	if err != nil {
		return err
	}
	return s.withRemains(ctx, m, found, func(scratch *Shard) error {
		return scratch.EachTombstone(func(t apply.Tombstone) error {
			if !wanted[t.Message.ID()] {
				return nil
			}
			return Deletions{s}.Add(t)
		})
	})
}

// withRemains puts a copy together in a scratch database, with its send keys and the deletions in its log.
func (s *Shard) withRemains(ctx context.Context, m *netmap.Map, found *remains, use func(scratch *Shard) error) error {
	if s.store.folder.spaceAfter(2*found.bytes) != savepb.Space_SPACE_AMPLE {
		return errNoRoom
	}
	return s.inScratch(m, func(scratch *Shard) error {
		if _, err := scratch.assemble(ctx, found, s, math.MaxUint32); err != nil {
			return err
		}
		if err := cmp.Or(scratch.Prove(ctx), Deletions{scratch}.AddLogged(math.MaxUint32)); err != nil {
			return err
		}
		return use(scratch)
	})
}
