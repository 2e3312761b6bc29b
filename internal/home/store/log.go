package store

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Shard is one seat's part of a Store. One goroutine calls Write, and any number the rest.
//
// Pebble shows a batch before it is synced. That is safe here, since the state only ever takes
// entries that two seats have synced, and a store opens only with a prefix of each writer's batches.
type Shard struct {
	*part
	// uncountedBefore is no earlier than any cutoff that has lowered the tallies. It needs changing.
	uncountedBefore chain.Stamp

	store  *Store
	number uint32

	base, last uint64
	tails      tails
	disputes   chan struct{}
	rivalled   atomic.Uint32
	plausible  plausibleIDs
	indexing   indexing
	shownGaps  atomic.Pointer[apply.Gaps]
	shownEpoch atomic.Uint32
	// shownImport closes before the state shows a record of the import, and opens after it shows the last.
	shownImport atomic.Pointer[savepb.Import]
	// lateImport is as in ImportedSinceForce.
	lateImport atomic.Bool
	searching  searchProgress

	// changing guards the rest.
	epoch    uint32
	progress *savepb.Progress
	gaps     apply.Gaps
	// grown are channels as Apply last wrote them. Any other change of a channel removes it.
	grown map[string]channel
	// unindexed are the state logs that have changed since the index last looked.
	unindexed map[string]bool
	// revised are the channels in which the batch under way erases.
	revised   []string
	revisions *revisions
	// chosen is set from the check of a force's survivor to the next Rebuild. Nothing is staged meanwhile.
	chosen bool
}

func (s *Store) shard(number uint32) *Shard {
	return &Shard{
		part: &s.parts[number], store: s, number: number, disputes: make(chan struct{}, 1),
		grown: map[string]channel{}, unindexed: map[string]bool{}, revisions: &revisions{base: rand.Uint64()},
	}
}

// Load opens a shard's part, and returns what its Replica starts from.
func (s *Store) Load(number uint32) (*Shard, replica.Saved, error) {
	shard := s.shard(number)
	saved := replica.Saved{Hard: new(savepb.Hard), Progress: new(savepb.Progress), SetAside: s.folder.HoldsDamaged()}
	gaps, err := shard.readGaps(s.db)
	err = errors.Join(err, shard.read(s.db, kindHard, saved.Hard), shard.read(s.db, kindProgress, saved.Progress))
	if err != nil {
		return nil, saved, err
	}
	shard.base, shard.last = saved.Hard.BaseIndex, saved.Hard.BaseIndex
	shard.progress, shard.gaps, shard.epoch = saved.Progress, gaps, saved.Hard.Epoch
	shard.shownGaps.Store(&gaps)
	shard.shownEpoch.Store(shard.epoch)
	shard.shownImport.Store(saved.Progress.Import)
	shard.lateImport.Store(importsAfterForce(saved.Progress))
	s.events.volumes.noteImport(number, saved.Progress.Import)
	shard.uncountedBefore = chain.Stamp(saved.Progress.Cutoff)
	shard.tails.restart(shard.epoch, saved.Progress)
	err = s.scan(s.db, shard.logKey(shard.base+1), shard.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		if shard.last++; !slices.Equal(key, shard.logKey(shard.last)) || len(value) < 8 {
			return false, damaged("the log of shard %d lacks entry %d", number, shard.last)
		}
		entry := &raftpb.Entry{Index: new(shard.last), Term: new(binary.BigEndian.Uint64(value)), Data: slices.Clone(value[8:])}
		saved.Entries = append(saved.Entries, entry)
		return true, nil
	})
	if applied := saved.Progress.Index; err == nil && (applied < shard.base || applied > shard.last) {
		err = damaged("shard %d has applied entry %d, outside its log of %d to %d", number, applied, shard.base, shard.last)
	}
	return shard, saved, s.events.check(err)
}

func (s *Shard) read(from reader, kind byte, into interface{ UnmarshalVTUnsafe([]byte) error }) error {
	value, err := s.store.get(from, prefix(kind, s.number, 0))
	if err == nil && into.UnmarshalVTUnsafe(value) != nil {
		return s.store.events.check(damaged("key %q of shard %d is garbled", kind, s.number))
	}
	return err
}

// Write performs writes, none of which has a Rebuild, with at most one sync.
func (s *Shard) Write(writes []*replica.Write) error {
	s.logging.Lock()
	defer s.logging.Unlock()
	batch := s.store.db.NewBatch()
	defer batch.Close()
	options := pebble.NoSync
	for _, w := range writes {
		s.putWrite(batch, w)
		if w.Sync {
			options = pebble.Sync
		}
	}
	return s.pass(logWriter, batch, options)
}

// The methods that fill a batch ignore its errors, which only an indexed batch can have.

func (s *Shard) putWrite(batch *pebble.Batch, w *replica.Write) {
	if w.Hard != nil {
		_ = batch.Set(prefix(kindHard, s.number, 0), savepb.Encode(w.Hard), nil)
		if w.Hard.BaseIndex > s.base {
			_ = batch.DeleteRange(s.logKey(s.base+1), s.logKey(w.Hard.BaseIndex+1), nil)
			s.base = w.Hard.BaseIndex
		}
	}
	if len(w.Entries) == 0 {
		return
	}
	if first := w.Entries[0].GetIndex(); first <= s.last {
		_ = batch.DeleteRange(s.logKey(first), s.logKey(s.last+1), nil)
	}
	for _, entry := range w.Entries {
		s.last = entry.GetIndex()
		put(batch, s.logKey(s.last), binary.BigEndian.AppendUint64(nil, entry.GetTerm()), entry.Data)
	}
}

// put sets a value made of two parts, without joining them first.
func put(batch *pebble.Batch, key, first, second []byte) {
	op := batch.SetDeferred(len(key), len(first)+len(second))
	copy(op.Key, key)
	copy(op.Value[copy(op.Value, first):], second)
	_ = op.Finish()
}

func (s *Shard) clear(batch *pebble.Batch, kinds ...byte) {
	for _, kind := range kinds {
		lower, upper := s.bounds(kind)
		_ = batch.DeleteRange(lower, upper, nil)
	}
}

func (s *Shard) clearMessages(batch *pebble.Batch) {
	s.clearings.Add(1)
	s.clear(batch, kindChannel, kindStretch, kindName, kindRecord, kindIndex)
	s.clearCopyCursors(batch)
	s.putUnproven(batch, false)
	s.noteResidue(batch, everyPeriod)
}
