package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// After a force a seat discards its copy, and until it has refilled the survivor's may be the only one. So it first
// writes a spare: tables with all that it has of the shard, in a folder among the database's files. The spare counts
// while the seat has no log, and another force takes it back. It goes once the seat has refilled.

const (
	sparePrefix     = "spare-"
	spareTableBytes = 16 << 20
)

var errNoRoom = errors.New("the disk has no room for a second copy")

func (s *Store) sparePath(number uint32, name string) string {
	return s.folder.fs.PathJoin(s.folder.dir, databaseName, fmt.Sprint(sparePrefix, number), name)
}

// WriteSpare writes one, of a state that stands still.
func (s *Shard) WriteSpare(ctx context.Context) (replica.Copy, error) {
	// A force may have every shard write its own at once.
	if s.store.folder.spaceAfter(s.store.db.Metrics().DiskSpaceUsage()) != savepb.Space_SPACE_AMPLE {
		return replica.Copy{}, errNoRoom
	}
	now, err := s.freeze()
	if err != nil {
		return replica.Copy{}, err
	}
	defer now.close()
	var note spareNote
	if note.Copy, err = s.copyIn(now); err == nil {
		note.Hard, err = s.store.get(now, prefix(kindHard, s.number, 0))
	}
	if err == nil {
		err = s.writeSpareTables(ctx, now)
	}
	if err == nil {
		err = s.finishSpare(note)
	}
	if err != nil {
		return replica.Copy{}, errors.Join(err, s.DropSpare())
	}
	return note.Copy, nil
}

func (s *Shard) writeSpareTables(ctx context.Context, from moment) error {
	if err := s.beginSpare(); err != nil {
		return err
	}
	tables := 0
	for _, kind := range []byte{kindPostponed, kindChannel, kindGaps, kindStretch, kindName, kindLog, kindRecord, kindProgress, kindUnproven} {
		for lower, upper := s.bounds(kind); lower != nil; tables++ {
			var err error
			if lower, err = s.writeSpareTable(ctx, fmt.Sprint(tables), from, lower, upper); err != nil {
				return err
			}
		}
	}
	// Without this, what the copy has lost to retention as a former seat would pass for deleted.
	expired := s.setKey(kindCursor, expiredCursor)
	_, err := s.writeSpareTable(ctx, strings.TrimSuffix(expiredTableName, ".sst"), from, expired, append(s.setKey(kindCursor, ownBegunCursor), 0))
	return err
}

// writeSpareTable ends one where the database would, and returns the key that comes next, or nil.
func (s *Shard) writeSpareTable(ctx context.Context, name string, from reader, lower, upper []byte) (next []byte, err error) {
	var table *sstable.Writer
	var end []byte
	size := 0
	err = s.store.scan(from, lower, upper, func(key, value []byte) (_ bool, err error) {
		if table == nil {
			if table, err = s.newSpareTable(name); err != nil {
				return false, err
			}
			end = s.store.events.volumes.tableEnd(key)
		} else if size >= spareTableBytes || end != nil && bytes.Compare(key, end) >= 0 {
			next = bytes.Clone(key)
			return false, nil
		}
		size += len(key) + len(value)
		return true, cmp.Or(table.Set(key, value), ctx.Err())
	})
	if table != nil {
		err = errors.Join(err, table.Close())
	}
	return next, err
}

func (s *Shard) newSpareTable(name string) (*sstable.Writer, error) {
	file, err := s.store.disk.Create(s.store.sparePath(s.number, name+".sst"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.store.tables.MakeWriterOptions(0, s.store.db.TableFormat())), nil
}

// SettleSpare comes before a seat starts in the map's epoch. It returns the spare that the seat keeps while it refills.
// If a later force has overtaken that refill, the spare becomes the seat's data again.
func (s *Store) SettleSpare(number, epoch uint32) (replica.Copy, error) {
	shard := s.shard(number)
	shard.sparing.Lock()
	defer shard.sparing.Unlock()
	var hard savepb.Hard
	own, err := shard.copyIn(s.db)
	if err = errors.Join(err, shard.read(s.db, kindHard, &hard)); err != nil {
		return replica.Copy{}, err
	}
	if own.Index > 0 {
		return replica.Copy{}, shard.dropSpare()
	}
	note, _, err := shard.inspectSpare()
	if err != nil {
		return replica.Copy{}, s.events.check(err)
	}
	if note.Copy.Index > 0 {
		if hard.Epoch >= epoch {
			return note.Copy, nil
		} else if err := shard.takeSpareBack(note, &hard); pebble.IsCorruptionError(err) {
			return replica.Copy{}, damaged("%w", err)
		} else if err != nil {
			return replica.Copy{}, err
		}
	}
	return replica.Copy{}, shard.dropSpare()
}

// takeSpareBack brings the state, the log and Hard in one step.
func (s *Shard) takeSpareBack(note spareNote, now *savepb.Hard) error {
	var hard savepb.Hard
	if err := hard.UnmarshalVTUnsafe(note.Hard); err != nil {
		return damaged("%w", err)
	}
	replica.TakeBack(&hard, now)
	if err := s.keepStagedForSifting(); err != nil {
		return err
	}
	table, err := s.newSpareTable("hard")
	if err != nil {
		return err
	}
	if err := errors.Join(table.Set(prefix(kindHard, s.number, 0), savepb.Encode(&hard)), table.Close()); err != nil {
		return err
	}
	names, err := s.store.folder.fs.List(s.store.sparePath(s.number, ""))
	if err != nil {
		return err
	}
	var paths []string
	for _, name := range onlyTables(names) {
		paths = append(paths, s.store.sparePath(s.number, name))
	}
	err = s.repair(func(batch *pebble.Batch) error {
		s.clearMessages(batch)
		s.clear(batch, kindPostponed, kindGaps, kindProgress)
		return batch.Set(s.setKey(kindCursor, fromSpareCursor), nil, nil)
	})
	if err != nil {
		return err
	}
	if err := s.store.db.Flush(); err != nil {
		return err
	}
	if err := s.store.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	// A recovery would take the Hard that this has replaced for the newer.
	return s.store.db.Set(prefix(kindHard, s.number, 0), savepb.Encode(&hard), pebble.NoSync)
}
