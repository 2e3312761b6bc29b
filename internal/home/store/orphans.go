package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/store/rawfile"
)

// An orphan is a table that the manifest does not name. After a crash it has nothing that the write-ahead logs
// lack. One with a later baton shows that the manifest has lost its end.

// syncLogs keeps that true through a start. A kill leaves a log's end unsynced, and Pebble replays it into synced tables.
func (f *Folder) syncLogs(names []string) error {
	for _, name := range names {
		if _, isLog := logNumber(name); !isLog {
			continue
		}
		log, err := f.fs.Open(f.fs.PathJoin(f.dir, databaseName, name))
		if err != nil {
			return err
		}
		if err := errors.Join(log.Sync(), log.Close()); err != nil {
			return err
		}
	}
	return nil
}

// orphansAmong takes the files that the database had before it was opened.
func (s *Store) orphansAmong(names []string) ([]string, error) {
	levels, err := s.db.SSTables()
	named := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		named[fileOf(table)] = true
	}
	return slices.DeleteFunc(onlyTables(slices.Clone(names)), func(name string) bool { return named[name] }), err
}

// checkNumbering notices a manifest that names its tables, but has lost the number of the last write. Pebble would hide
// all that they hold, and use their numbers again.
func (s *Store) checkNumbering() error {
	now := s.db.NewSnapshot()
	defer now.Close()
	next := s.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := s.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			return damaged("the manifest has lost its end, and with it the number of the last write")
		}
	}
	return err
}

// checkOrphans cannot wait for a sector. Calling it damage keeps every file, and the seats from answering without it.
func (s *Store) checkOrphans(names []string) error {
	for _, name := range names {
		err := s.readFile(s.folder.fs.PathJoin(s.folder.dir, databaseName, name), s.checkOrphanedWrite)
		if errors.Is(err, ErrMayComeBack) {
			return damaged("a table that the manifest may have lost: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) checkOrphanedWrite(w rawfile.Write) error {
	const numberAt = prefixBytes + 1
	if w.Op != rawfile.Set || len(w.Key) != numberAt+8 || w.Key[0] != kindBaton || int(shardOf(w.Key)) >= len(s.parts) {
		return nil
	}
	if shard := shardOf(w.Key); binary.BigEndian.Uint64(w.Key[numberAt:]) > s.parts[shard].batons[w.Key[prefixBytes]] {
		return damaged("the manifest has lost the tables with the last writes of shard %d", shard)
	}
	return nil
}
