package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Records and send keys are nearly all of a store, and every seat has them under the same keys. So a
// damaged table of either is replaced by another seat's content for its range, and the rest stays in use.

// ErrBehind says that the other seat has swept messages which this one's log may yet ask for.
var ErrBehind = errors.New("this seat has yet to apply the cutoff by which the other has deleted")

// mendable reports whether the keys from first to last are one shard's records, send keys, tombstones or index of the state.
func mendable(first, last []byte) bool {
	return len(first) >= prefixBytes && (first[0] == kindRecord || first[0] == kindName || first[0] == kindTombstone || first[0] == kindIndex) &&
		bytes.Compare(last, prefix(first[0], shardOf(first)+1, 0)) <= 0
}

// Rot is the range of a damaged table.
type Rot struct {
	Shard        uint32
	Lower, Upper []byte
}

// Rots lists what is waiting to be mended.
func (s *Store) Rots() (rots []Rot, err error) {
	var cuts []Rot
	for i := range s.parts {
		cuts = append(cuts, s.parts[i].cutRanges()...)
	}
	none := true
	s.events.rotten.Range(func(_, _ any) bool { none = false; return false })
	if none {
		return cuts, nil
	}
	tables, err := s.listTables()
	for _, table := range tables {
		if _, rotten := s.events.rotten.Load(fileOf(table)); rotten {
			rots = append(rots, rangeOf(table))
		}
	}
	if len(rots) == 0 {
		s.events.heldUp.Store(false)
	}
	return append(rots, cuts...), err
}

func rangeOf(table pebble.SSTableInfo) Rot {
	rot := Rot{shardOf(table.Smallest.UserKey), table.Smallest.UserKey, table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		rot.Upper = append(slices.Clone(rot.Upper), 0)
	}
	return rot
}

func (r Rot) spans(edge []byte) bool {
	return bytes.Compare(r.Lower, edge) < 0 && bytes.Compare(edge, r.Upper) < 0
}

// widen takes in every damaged table that reaches across an edge of a range. Cutting the range out reads those tables.
func (s *Store) widen(ctx context.Context, rot Rot) (Rot, error) {
	tables, err := s.listTables()
	for i := 0; err == nil && i < len(tables); i++ {
		other := rangeOf(tables[i])
		if !other.spans(rot.Lower) && !other.spans(rot.Upper) {
			continue
		}
		if _, known := s.events.rotten.Load(fileOf(tables[i])); !known {
			if err = s.scrubTable(tables[i], untilDone(ctx)); !errors.Is(err, ErrRotten) {
				continue
			}
		}
		if other.spans(rot.Lower) {
			rot.Lower = other.Lower
		}
		if other.spans(rot.Upper) {
			rot.Upper = other.Upper
		}
		return s.widen(ctx, rot)
	}
	return rot, err
}

// Range passes send the content of another seat's Rot, in pieces.
func (v *View) Range(lower, upper []byte, send func(*savepb.Pairs) error) error {
	if err := v.checkRange(lower, upper); err != nil {
		return err
	}
	out := pieces{send: send}
	if err := v.shard.store.scan(v.moment, lower, upper, func(key, value []byte) (bool, error) { return true, out.add(key, value) }); err != nil {
		return err
	}
	return out.flush()
}

func (v *View) checkRange(lower, upper []byte) error {
	if !mendable(lower, upper) || shardOf(lower) != v.shard.number || bytes.Compare(lower, upper) >= 0 {
		return errors.New("that range cannot be mended")
	}
	return nil
}

// pieces sends pairs about a run's worth at a time.
type pieces struct {
	send         func(*savepb.Pairs) error
	keys, values [][]byte
	bytes        int
}

func (p *pieces) add(key, value []byte) error {
	p.keys, p.values = append(p.keys, slices.Clone(key)), append(p.values, slices.Clone(value))
	if p.bytes += len(key) + len(value); p.bytes < chain.RunBytes {
		return nil
	}
	return p.flush()
}

func (p *pieces) flush() error {
	full := &savepb.Pairs{Keys: p.keys, Values: p.values}
	*p = pieces{send: p.send}
	return p.send(full)
}

// Fetch passes take what another seat has in a range, and returns that seat's marks of the same moment.
type Fetch func(epoch uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error)

func (s *Store) mendingPath() string { return s.folder.fs.PathJoin(s.folder.dir, mendingName) }

// Mend replaces a Rot and its damaged neighbours, and checks the records that it brings.
func (s *Shard) Mend(ctx context.Context, rot Rot, fetch Fetch) error {
	s.store.mending.Lock()
	defer s.store.mending.Unlock()
	rot, err := s.store.widen(ctx, rot)
	if err == nil && rot.GrowsBack() {
		return s.dropRot(ctx, rot)
	}
	if err == nil {
		err = s.replace(ctx, rot, fetch)
	}
	if err == nil {
		err = s.forgetCuts(rot)
	}
	if err != nil || !rot.HasRecords() {
		return err
	}
	if err := s.reindexIfIn(rot); err != nil {
		return err
	}
	return (&audit{Shard: s, wait: untilDone(ctx)}).run(rot.Lower, rot.Upper)
}

// DropDiscarded cuts out a Rot of a shard that has been discarded. No compaction could get past it.
func (s *Store) DropDiscarded(ctx context.Context, rot Rot) error {
	if _, held, err := s.Holds(rot.Shard); err != nil || held {
		return err
	}
	return s.shard(rot.Shard).Mend(ctx, rot, func(uint32, Rot, func(*savepb.Pairs) error) (replica.MarkPages, error) { return nil, nil })
}

// Refilling reports whether the shard has nothing but what is staged.
func (s *Shard) Refilling() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.progress.Index == 0
}

// DropRefill has a shard that is Refilling begin from nothing.
func (s *Shard) DropRefill() error {
	if !s.Refilling() {
		return nil
	} else if err := s.keepStagedForSifting(); err != nil {
		return err
	}
	return s.repair(func(batch *pebble.Batch) error {
		if s.progress.Index == 0 {
			clear(s.grown)
			s.clearMessages(batch)
		}
		return nil
	})
}

// replace keeps the shard's state still meanwhile.
func (s *Shard) replace(ctx context.Context, rot Rot, fetch Fetch) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	files, path, db := s.store.folder.fs, s.store.mendingPath(), s.store.db
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer files.Remove(path) //nolint:errcheck // Pebble removes a file that it has taken.
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.store.tables.MakeWriterOptions(0, db.TableFormat()))
	theirs, err := fetch(s.epoch, rot, func(pairs *savepb.Pairs) error { return s.writePairs(table, rot, pairs) })
	if err = errors.Join(err, table.Close()); err == nil {
		err = s.adoptGone(theirs)
	}
	if err == nil {
		// An ingest that must wait for a flush holds up every write.
		err = db.Flush()
	}
	if err != nil {
		return err
	}
	s.store.events.excising.Store(&rot)
	defer s.store.events.excising.Store(nil)
	swapped := make(chan struct{})
	s.swap.Store(&swapped)
	defer close(swapped)
	span := pebble.KeyRange{Start: rot.Lower, End: rot.Upper}
	if written, _ := table.Metadata(); written.HasPointKeys {
		_, err = db.IngestAndExcise(ctx, []string{path}, nil, nil, span)
	} else {
		err = db.Excise(ctx, span)
	}
	return s.store.events.check(err)
}

// writePairs leaves out the records that are past their channel's tip here, and those that have been swept, since no sweep may follow.
func (s *Shard) writePairs(table *sstable.Writer, rot Rot, pairs *savepb.Pairs) error {
	var lastName string
	var c channel
	for i, key := range pairs.GetKeys() {
		if i >= len(pairs.Values) || bytes.Compare(key, rot.Lower) < 0 || bytes.Compare(key, rot.Upper) >= 0 {
			return errors.New("the other seat sent what was not asked for")
		}
		if key[0] == kindRecord {
			_, name, seq, err := parseRecordKey(key)
			if err != nil {
				continue
			}
			if name != lastName {
				if c, err = s.channel(s.store.db, name); err != nil {
					return err
				}
				lastName = name
			}
			if seq > c.tip().ID.Seq() || seq <= c.gone.ID.Seq() {
				continue
			}
		}
		if err := table.Set(key, pairs.Values[i]); err != nil {
			return err
		}
	}
	return nil
}

// adoptGone checks that the other seat had all that this one needs, and gives up what that one has swept.
func (s *Shard) adoptGone(theirs replica.MarkPages) error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	err := s.eachChannelBeside(theirs, func(name string, c, other channel) error {
		switch {
		case other.head.ID.Seq() < c.tip().ID.Seq():
			return fmt.Errorf("the other seat is behind in channel %q", name)
		case other.gone.ID.Seq() <= c.gone.ID.Seq():
		case other.gone.ID.Stamp() >= neededFrom(name, s.progress):
			return ErrBehind
		default:
			c.takeGone(other)
			s.putChannel(batch, name, c)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.commitState(batch, pebble.Sync)
}

// eachChannelBeside visits each channel with another seat's mark of it, or zeros. Those come in the order of their names.
func (s *Shard) eachChannelBeside(theirs replica.MarkPages, visit func(name string, c, other channel) error) error {
	after := ""
	pair := func(page []*savepb.Mark) error {
		others, err := parseMarks(page)
		if err != nil {
			return err
		}
		return s.eachChannelAfter(s.store.db, after, func(name string, c channel) (bool, error) {
			if len(page) > 0 && name > page[len(page)-1].Channel {
				return false, nil
			}
			after = name
			return true, visit(name, c, others[name])
		})
	}
	if theirs != nil {
		err := theirs(func(page []*savepb.Mark) error {
			if len(page) == 0 {
				return nil
			}
			return pair(page)
		})
		if err != nil {
			return err
		}
	}
	return pair(nil)
}
