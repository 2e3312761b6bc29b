package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// AsideFile is what can still be read of the messages in one file of a damaged-N folder.
type AsideFile struct {
	AsideTable
	// Marks has an entry for each shard with records, and in it each channel's last record. Those from before the map's
	// epoch are left out: the folder's note says whether any of them is still needed.
	Marks map[uint32][]*savepb.Mark
	// OnlyRecords is set for a table that has nothing else, such as a log entry or a tombstone.
	OnlyRecords bool
}

// FilesOfAside returns the paths of the tables and logs in one of the Asides.
func (f *Folder) FilesOfAside(name string) ([]string, error) {
	paths, _, err := f.listAside(f.fs.PathJoin(f.dir, name))
	return paths, err
}

// ReadAside takes one of FilesOfAside.
func (s *Store) ReadAside(m *netmap.Map, path string) (AsideFile, error) {
	read, err := s.folder.readRaw(path)
	if err = cmp.Or(err, read.checkMostlyRead(path)); err != nil {
		return AsideFile{}, err
	}
	_, isLog := logNumber(s.folder.fs.PathBase(path))
	file, lasts := AsideFile{Marks: map[uint32][]*savepb.Mark{}, OnlyRecords: !isLog}, map[string]apply.Mark{}
	file.Path, file.bytes = path, uint64(len(read.data))
	for w := range s.writesOf(path, read.data) {
		if len(w.Key) == 0 || w.Key[0] != kindRecord {
			file.OnlyRecords = false
			continue
		}
		_, name, _, badKey := parseRecordKey(w.Key)
		_, mark, badValue := decodeRecord(w.Value)
		shard := mark.ID.Shard()
		if w.Op != rawfile.Set || badKey != nil || badValue != nil || int(shard) >= len(m.Shards) {
			continue
		}
		if file.Marks[shard] = nil; file.firstKey == nil {
			file.firstKey = slices.Clone(w.Key)
		}
		if mark.ID.Epoch() >= m.Shards[shard].Epoch && mark.ID.Seq() > lasts[name].ID.Seq() {
			lasts[name] = mark
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lasts)) {
		shard := lasts[name].ID.Shard()
		file.Marks[shard] = append(file.Marks[shard], channel{head: lasts[name]}.mark(name))
		if c, err := s.shard(shard).channel(s.db, name); err != nil || c.tip().ID.Seq() < lasts[name].ID.Seq() {
			file.unrefilled++
		}
	}
	return file, nil
}

// KeepAside makes one of the Asides doubtful for good.
func (f *Folder) KeepAside(name string, m *netmap.Map) error {
	return f.NoteUnique(f.fs.PathJoin(f.dir, name), m)
}
