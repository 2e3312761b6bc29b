package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// readFile visits what is sound of a table or a write-ahead log.
func (s *Store) readFile(path string, visit func(rawfile.Write) error) error {
	file, err := s.folder.readRaw(path)
	if err != nil {
		return err
	}
	for w := range s.writesOf(path, file.data) {
		if err := visit(w); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) writesOf(path string, data []byte) iter.Seq[rawfile.Write] {
	if number, isLog := logNumber(s.folder.fs.PathBase(path)); isLog {
		return rawfile.Log(data, number)
	}
	return rawfile.Table(data, s.tables.MakeReaderOptions())
}

func logNumber(fileName string) (number uint64, isLog bool) {
	digits, isLog := strings.CutSuffix(fileName, ".log")
	number, _ = strconv.ParseUint(digits, 10, 64)
	return number, isLog
}

// remains are the files of one folder of damaged data, and what a first pass has found there of one shard.
type remains struct {
	paths []string
	// bytes is the size of all its keys and values.
	bytes uint64
	// whole is 1 for what was a database or a spare, and 0 for some tables of one.
	whole int
	// newest is the stamp of the last record, or 1 if there is only a log.
	newest chain.Stamp
	// newestHead is later than that if the last records are lost.
	newestHead chain.Stamp
	// hasProgress is enough to begin from, since other sources may have all the rest.
	hasProgress bool
	// deleted has the ranges that reach into each kind of key.
	deleted map[byte]deletedRanges
	// fromSpare is the newest write of fromSpareCursor, if there is any.
	fromSpare *rawfile.Write
}

// reach is how far a recovery can get, since it looks elsewhere for the records below a head.
func (r *remains) reach() chain.Stamp { return max(r.newest, r.newestHead) }

// hides reports whether a range has deleted a write. A spare's tables have their number only in the manifest,
// and came after the ranges that made room for them.
func (r *remains) hides(w rawfile.Write) bool {
	ofSpare := w.Number == 0 && r.fromSpare != nil && r.fromSpare.Op == rawfile.Set
	return !ofSpare && r.deleted[w.Key[0]].hide(w)
}

// gathered are the kinds of key that a recovery takes. It makes the others again.
var gathered = []byte{kindPostponed, kindChannel, kindGaps, kindHard, kindTombstone, kindLog, kindRecord, kindProgress}

func (s *Shard) gathers(key []byte) bool {
	return len(key) >= prefixBytes && shardOf(key) == s.number && slices.Contains(gathered, key[0])
}

// bestRemains returns those with the latest copy of the shard, or nil.
func (s *Shard) bestRemains(ctx context.Context, m *netmap.Map) (*remains, error) {
	all, err := s.allRemains(ctx, m)
	if len(all) == 0 {
		return nil, err
	}
	return slices.MaxFunc(all, func(a, b *remains) int {
		return cmp.Or(cmp.Compare(min(a.reach(), 1), min(b.reach(), 1)), cmp.Compare(a.whole, b.whole),
			cmp.Compare(a.reach(), b.reach()), cmp.Compare(a.newest, b.newest))
	}), nil
}

// allRemains returns those of each folder that has something of the shard.
func (s *Shard) allRemains(ctx context.Context, m *netmap.Map) (all []*remains, _ error) {
	folder := s.store.folder
	listed, _, err := folder.listAsides(m)
	if err != nil {
		return nil, err
	}
	for dir, paths := range folder.byFolder(listed) {
		names, listErr := folder.fs.List(dir)
		r, err := s.remainsIn(ctx, paths)
		if err = cmp.Or(err, listErr); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(names, func(name string) bool { return name != epochsName && !strings.HasSuffix(name, ".sst") }) {
			r.whole = 1
		}
		if r.reach() > 0 || r.hasProgress {
			all = append(all, r)
		}
	}
	return all, nil
}

func (f *Folder) byFolder(paths []string) map[string][]string {
	grouped := map[string][]string{}
	for _, path := range paths {
		grouped[f.fs.PathDir(path)] = append(grouped[f.fs.PathDir(path)], path)
	}
	return grouped
}

func (s *Shard) remainsIn(ctx context.Context, paths []string) (*remains, error) {
	r := &remains{paths: paths, deleted: map[byte]deletedRanges{}}
	for _, path := range paths {
		if err := s.store.readFile(path, func(w rawfile.Write) error { s.survey(r, w); return ctx.Err() }); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (s *Shard) survey(r *remains, w rawfile.Write) {
	if s.gathers(w.Key) {
		r.bytes += uint64(len(w.Key) + len(w.Value))
	}
	switch {
	case w.Op == rawfile.DeleteRange:
		for _, kind := range gathered {
			if lower, upper := s.bounds(kind); bytes.Compare(w.Key, upper) < 0 && bytes.Compare(lower, w.Value) < 0 {
				r.deleted[kind] = append(r.deleted[kind], kept(w))
			}
		}
	case len(w.Key) > 0 && w.Key[0] == kindCursor && bytes.Equal(w.Key, s.setKey(kindCursor, fromSpareCursor)):
		if r.fromSpare == nil || w.Number > r.fromSpare.Number {
			r.fromSpare = new(kept(w))
		}
	case w.Op != rawfile.Set || !s.gathers(w.Key):
	case w.Key[0] == kindLog:
		r.newest = max(r.newest, 1)
	case w.Key[0] == kindProgress:
		r.hasProgress = true
	case w.Key[0] == kindChannel:
		c, _ := decodeChannel(w.Value)
		r.newestHead = max(r.newestHead, c.head.ID.Stamp())
	case w.Key[0] == kindRecord:
		_, mark, _ := decodeRecord(w.Value)
		r.newest = max(r.newest, mark.ID.Stamp())
	}
}

// gather fills an empty store's shard with the newest sound value of each key. It needs no manifest, since every write has its number.
func (s *Shard) gather(ctx context.Context, r *remains) error {
	for _, path := range slices.Sorted(slices.Values(r.paths)) {
		batch := s.store.db.NewIndexedBatch()
		err := s.store.readFile(path, func(w rawfile.Write) error {
			if w.Op == rawfile.DeleteRange || !s.gathers(w.Key) || r.hides(w) {
				return nil
			}
			return cmp.Or(ctx.Err(), s.putIfNewest(batch, w))
		})
		if err = cmp.Or(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) putIfNewest(batch *pebble.Batch, w rawfile.Write) error {
	if w.Key[0] == kindTombstone {
		return s.putGatheredTombstones(batch, w.Value)
	}
	numberKey := append([]byte{kindNumber}, w.Key...)
	newest, err := s.store.get(batch, numberKey)
	if err != nil || newest != nil && binary.BigEndian.Uint64(newest) > w.Number {
		return err
	}
	if err := batch.Set(numberKey, binary.BigEndian.AppendUint64(nil, w.Number), nil); err != nil {
		return err
	}
	if w.Op == rawfile.Delete || s.store.checkUncut(w.Key, w.Value) != nil {
		return batch.Delete(w.Key, nil)
	}
	return batch.Set(w.Key, w.Value, nil)
}

// putGatheredTombstones takes a value of any format. The set only grows, so older values count too.
func (s *Shard) putGatheredTombstones(batch *pebble.Batch, value []byte) error {
	all, err := s.decodeTombstones(value)
	for _, t := range all {
		key, encoded := s.tombstonePair(t)
		_ = batch.Set(key, encoded, nil)
	}
	return err
}
