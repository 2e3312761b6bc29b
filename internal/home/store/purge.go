package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Deleting a record leaves its text in a table, in the shard's log and in Pebble's own logs. So the
// batch that deletes also notes the residue, which outlasts a crash, and a purge removes it from all three.

// everyPeriod is later than any.
const everyPeriod = period(math.MaxUint32)

// ErrBusy says that a purge must wait for a backup.
var ErrBusy = errors.New("a backup is being written")

// noteResidue makes a note of its own each time, so a purge removes only those that it has seen.
func (s *Shard) noteResidue(batch *pebble.Batch, p period) {
	key := binary.BigEndian.AppendUint32(prefix(kindResidue, s.number, periodBytes+8), uint32(p))
	_ = batch.Set(binary.BigEndian.AppendUint64(key, rand.Uint64()), nil, nil)
}

// Residue is deleted text that may still be on the disk.
type Residue struct {
	// Logs has, for each shard with any, the index through which its log must be dropped before the purge.
	Logs map[uint32]uint64
	// Turn, unless it is zero, is how long a purge goes on with either queue of state. See purgeOrder.
	Turn time.Duration
	// Unfinished is set by a purge whose turn has ended first. The next one goes on from there.
	Unfinished bool

	notes map[shardPeriod][][]byte
	// steps is how many the order had heard of before the notes were read.
	steps uint64
}

// Residue returns what there is to purge.
func (s *Store) Residue() (*Residue, error) {
	r := &Residue{Logs: map[uint32]uint64{}, notes: map[shardPeriod][][]byte{}, steps: s.order.stepsSoFar()}
	err := s.scan(s.db, []byte{kindResidue}, []byte{kindResidue + 1}, func(key, _ []byte) (bool, error) {
		if len(key) < prefixBytes+periodBytes {
			return false, damaged("a note of residue has %d bytes", len(key))
		}
		at := shardPeriod{shardOf(key), period(binary.BigEndian.Uint32(key[prefixBytes:]))}
		r.notes[at], r.Logs[at.shard] = append(r.notes[at], slices.Clone(key)), 0
		return true, nil
	})
	for number := range r.Logs {
		var progress savepb.Progress
		err = errors.Join(err, (&Shard{store: s, number: number}).read(s.db, kindProgress, &progress))
		r.Logs[number] = progress.Index
	}
	return r, err
}

// Purge takes the residue off the disk: all that lies in logs and posts, and as much of the state's as its turn allows.
func (s *Store) Purge(ctx context.Context, r *Residue) error {
	err := s.wipeLogs()
	if err != nil {
		return err
	}
	for number := range r.Logs {
		shard := s.shard(number)
		from, to := shard.bounds(kindLog)
		err = cmp.Or(shard.rewriteRemnants(ctx), s.rewrite(ctx, from, to), err)
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	left := maps.Clone(r.notes)
	r.Unfinished = s.order.take(slices.Collect(maps.Keys(r.notes)), r.Turn, func(at shardPeriod) {
		err = cmp.Or(s.shard(at.shard).rewritePeriod(ctx, at.period), err)
		for _, key := range r.notes[at] {
			_ = batch.Delete(key, nil)
		}
		delete(left, at)
	})
	if err != nil {
		return err
	}
	s.order.forget(r.steps, func(at shardPeriod) bool { return left[at] == nil })
	return batch.Commit(pebble.NoSync)
}

func (s *Shard) rewritePeriod(ctx context.Context, p period) error {
	from, to := s.periodKey(p, 0), s.periodKey(p+1, 0)
	if p == everyPeriod {
		from, to = s.bounds(kindRecord)
	}
	return s.store.rewrite(ctx, from, to)
}

// rewrite carries the deletions in a range down through every table that they concern.
func (s *Store) rewrite(ctx context.Context, from, to []byte) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	cuts, err := s.cutsIn(from, to)
	for _, end := range append(cuts, to) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		from, err = end, s.events.check(s.db.Compact(ctx, from, end, false))
	}
	return err
}

// cutsIn divides a range at the ends of tables into pieces of a quarter of the free disk, since a compaction holds
// on to its input until it ends. The rest is for the tables that reach across a piece's edges, and those below them.
func (s *Store) cutsIn(from, to []byte) (cuts [][]byte, err error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(from, to))
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	most, size := freeBytes(s.folder.fs, s.folder.dir)/4, uint64(0)
	for i, table := range tables {
		if i > 0 && size+table.Size > most {
			if cut := rangeOf(tables[i-1]).Upper; bytes.Compare(from, cut) < 0 && bytes.Compare(cut, to) < 0 {
				cuts, from, size = append(cuts, cut), cut, 0
			}
		}
		size += table.Size
	}
	return cuts, err
}

// remnants lists the shard's tables of records that a mending has cut. Each hides the rest of its file.
func (s *Shard) remnants() ([]pebble.SSTableInfo, error) {
	levels, err := s.store.db.SSTables(pebble.WithKeyRangeFilter(s.bounds(kindRecord)))
	return slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return !table.Virtual }), err
}

// rewriteRemnants writes each one's first key again, since Pebble rewrites a table only for a newer key within its bounds.
func (s *Shard) rewriteRemnants(ctx context.Context) error {
	remnants, err := s.remnants()
	for _, table := range remnants {
		span := rangeOf(table)
		if err == nil {
			err = s.repair(func(batch *pebble.Batch) error {
				value, err := s.store.get(s.store.db, span.Lower)
				if value == nil {
					return errors.Join(err, batch.Delete(span.Lower, nil))
				}
				return batch.Set(span.Lower, value, nil)
			})
		}
		if err == nil {
			err = s.store.rewrite(ctx, span.Lower, span.Upper)
		}
	}
	if err == nil {
		remnants, err = s.remnants()
	}
	if err == nil && len(remnants) > 0 {
		return fmt.Errorf("table %s still hides what a mending cut out of it", fileOf(remnants[0]))
	}
	return err
}

// RetryRemovals deletes the files that Pebble has failed to, which it does not try again before the next start.
func (s *Store) RetryRemovals() (err error) {
	for name := range s.disk.undeleted.Range {
		s.disk.undeleted.Delete(name)
		if failure := s.disk.Remove(name.(string)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// wipeLogs flushes, and empties the logs that this frees. Pebble keeps those until it needs new ones.
func (s *Store) wipeLogs() error {
	if !s.copying.TryLock() {
		return ErrBusy
	}
	defer s.copying.Unlock()
	dir := s.folder.fs.PathJoin(s.folder.dir, databaseName)
	names, err := s.folder.fs.List(dir)
	if err == nil {
		err = s.db.Flush()
	}
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".log") {
			err = s.disk.empty(s.folder.fs.PathJoin(dir, name))
		}
	}
	return err
}

// empty holds the file open meanwhile, so that its room is freed only after the next log may be begun.
func (d *sharedDisk) empty(name string) error {
	old, err := d.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer old.Close()
	d.naming.Lock()
	defer d.naming.Unlock()
	if _, err := d.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil // Pebble has just reused or removed it.
	} else if err != nil {
		return err
	}
	file, err := d.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
