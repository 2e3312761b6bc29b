package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// After a force a seat discards its copy, and until it has refilled the survivor's may be the only one. So it first
// writes a spare: tables with all that it has of the shard, in a folder among the database's files. The spare counts
// while the seat has no log, and another force takes it back. It goes once the seat has refilled.

const (
	sparePrefix = "spare-"
	// spareNoteName is written last and deleted first.
	spareNoteName   = "note.1"
	spareTableBytes = 16 << 20
)

var errNoRoom = errors.New("the disk has no room for a second copy")

type spareNote struct {
	Copy replica.Copy `json:"copy"`
	Hard []byte       `json:"hard"`
	// Pinned is set for a thin spare.
	Pinned *savepb.Digest `json:"pinned,omitempty"`
}

func (s *Store) sparePath(number uint32, name string) string {
	return s.folder.fs.PathJoin(s.folder.dir, databaseName, fmt.Sprint(sparePrefix, number), name)
}

// spareNote returns the zero value unless the shard has a finished spare.
func (s *Store) spareNote(number uint32) spareNote {
	return s.folder.spareNoteIn(s.sparePath(number, ""))
}

func (f *Folder) spareNoteIn(dir string) (note spareNote) {
	file, err := f.fs.Open(f.fs.PathJoin(dir, spareNoteName))
	if err != nil {
		return note
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&note) != nil {
		return spareNote{}
	}
	return note
}

// WriteSpare writes a whole one, of a state that stands still.
func (s *Shard) WriteSpare(ctx context.Context) (replica.Copy, error) {
	return s.WriteSpareBeyond(ctx, nil)
}

// WriteSpareBeyond writes a thin one, without the records that the survivor shares, unless that is nil.
func (s *Shard) WriteSpareBeyond(ctx context.Context, shared *savepb.Digest) (replica.Copy, error) {
	if s.store.folder.spaceAfter(s.roomForSpare(shared)) != savepb.Space_SPACE_AMPLE {
		return replica.Copy{}, errNoRoom
	}
	if err := errors.Join(s.DropSpare(), makeDurableDir(s.store.folder.fs, s.store.sparePath(s.number, ""))); err != nil {
		return replica.Copy{}, err
	}
	s.changing.Lock()
	s.movedAt.Store(nil)
	s.pinned.Store(shared)
	s.changing.Unlock()
	note := spareNote{Pinned: shared}
	if err := s.writeSpare(ctx, &note); err != nil {
		return replica.Copy{}, errors.Join(err, s.DropSpare())
	}
	return note.Copy, nil
}

// roomForSpare allows for a force that has every shard write its own at once.
func (s *Shard) roomForSpare(shared *savepb.Digest) uint64 {
	all := s.store.db.Metrics().DiskSpaceUsage()
	if shared == nil {
		return all
	}
	_, upper := s.bounds(kindRecord)
	beyond, err := s.store.db.EstimateDiskUsage(s.periodKey(periodOf(chain.Stamp(shared.Stamp)), 0), upper)
	if err != nil {
		return all
	}
	return min(all, beyond*uint64(len(s.store.parts)))
}

func (s *Shard) writeSpare(ctx context.Context, note *spareNote) error {
	now, err := s.freeze()
	if err != nil {
		return err
	}
	defer now.close()
	spans, err := s.spareSpans(now, note.Pinned)
	if err == nil {
		note.Copy, err = s.copyIn(now)
	}
	if err == nil {
		note.Hard, err = s.store.get(now, prefix(kindHard, s.number, 0))
	}
	tables := &tableSet{store: s.store, dir: s.store.sparePath(s.number, "")}
	for i := 0; err == nil && i < len(spans); i++ {
		err = s.store.scan(now, spans[i].Start, spans[i].End, func(key, value []byte) (bool, error) {
			return true, cmp.Or(tables.set(key, value), ctx.Err())
		})
	}
	if err = errors.Join(err, tables.close()); err != nil {
		return err
	}
	return s.writeSpareNote(*note)
}

// spareSpans returns the ranges of keys that a spare has, in order.
func (s *Shard) spareSpans(now moment, pinned *savepb.Digest) (spans []pebble.KeyRange, err error) {
	add := func(lower, upper []byte) { spans = append(spans, pebble.KeyRange{Start: lower, End: upper}) }
	kinds := []byte{kindPostponed, kindChannel, kindGaps, kindLog, kindProgress, kindUnproven}
	if pinned == nil {
		kinds = append(kinds, kindStretch, kindName, kindRecord)
	} else {
		err = s.eachShared(now, chain.Stamp(pinned.Stamp), func(name string, _ channel, _ apply.Mark, rest surplus) error {
			// The refill may give these their text back.
			for _, id := range rest.deleted {
				add(s.keyOf(name, id), append(s.keyOf(name, id), 0))
			}
			for _, l := range rest.legs {
				add(s.stretchKey(l.name, l.period), s.stretchKey(l.name, l.period+1))
				add(s.recordKey(l.period, l.name, l.first), s.recordKey(l.period, l.name, l.through+1))
			}
			return nil
		})
	}
	for _, kind := range kinds {
		add(s.bounds(kind))
	}
	slices.SortFunc(spans, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	return spans, err
}

func (s *Shard) newSpareTable(name string) (*sstable.Writer, error) {
	file, err := s.store.disk.Create(s.store.sparePath(s.number, name+".sst"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.store.tables.MakeWriterOptions(0, s.store.db.TableFormat())), nil
}

func (s *Shard) writeSpareNote(note spareNote) error {
	files, dir := s.store.folder.fs, s.store.sparePath(s.number, "")
	if err := syncDir(files, dir); err != nil {
		return err
	}
	file, err := files.Create(s.store.sparePath(s.number, spareNoteName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(note), file.Sync(), file.Close(), syncDir(files, dir))
}

// DropSpare deletes the shard's, if there is one.
func (s *Shard) DropSpare() error {
	s.sparing.Lock()
	defer s.sparing.Unlock()
	return s.dropSpare()
}

func (s *Shard) dropSpare() error {
	s.sparePurge = nil
	files, dir := s.store.folder.fs, s.store.sparePath(s.number, "")
	if _, err := files.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		s.pinned.Store(nil)
		return nil
	}
	if err := errors.Join(files.RemoveAll(s.store.sparePath(s.number, spareNoteName)), syncDir(files, dir)); err != nil {
		return err
	}
	s.pinned.Store(nil)
	return errors.Join(files.RemoveAll(dir), syncDir(files, files.PathDir(dir)))
}

// SettleSpare comes before a seat starts in the map's epoch. It returns the spare that the seat keeps while it refills.
// If a later force has overtaken that refill, the spare becomes the seat's data again.
func (s *Store) SettleSpare(number, epoch uint32) (replica.Copy, error) {
	shard, note := s.shard(number), s.spareNote(number)
	shard.sparing.Lock()
	defer shard.sparing.Unlock()
	var hard savepb.Hard
	own, err := shard.copyIn(s.db)
	if err = errors.Join(err, shard.read(s.db, kindHard, &hard)); err != nil {
		return replica.Copy{}, err
	}
	if own.Index == 0 && note.Copy.Index > 0 {
		if hard.Epoch >= epoch {
			shard.movedAt.Store(new(time.Now()))
			shard.pinned.Store(note.Pinned)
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
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	var paths []string
	for _, name := range names {
		paths = append(paths, s.store.sparePath(s.number, name))
	}
	err = s.repair(func(batch *pebble.Batch) error {
		if err := s.clearUnpinned(batch, note.Pinned, names); err != nil {
			return err
		}
		s.clear(batch, kindPostponed, kindGaps, kindProgress)
		return batch.Set(s.setKey(kindCursor, fromSpareCursor), nil, nil)
	})
	if err != nil {
		return err
	}
	// Or writeAgain might find a key missing just before the ingest, and delete it just after.
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.store.events.unlessDead(func() error {
		if err := s.store.db.Flush(); err != nil {
			return err
		}
		if err := s.store.db.Ingest(context.Background(), paths); err != nil {
			return err
		}
		// A recovery would take the Hard that this has replaced for the newer.
		return s.store.db.Set(prefix(kindHard, s.number, 0), savepb.Encode(&hard), pebble.NoSync)
	})
}
