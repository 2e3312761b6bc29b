package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Holds reports whether the store has anything of a shard, and of which epoch.
func (s *Store) Holds(number uint32) (epoch uint32, held bool, err error) {
	var hard savepb.Hard
	err = (&Shard{store: s, number: number}).read(s.db, kindHard, &hard)
	return hard.Epoch, hard.Version > 0, err
}

// Discard deletes all of a shard whose seat does not run.
func (s *Store) Discard(number uint32) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	shard := s.shard(number)
	shard.changing.Lock()
	defer shard.changing.Unlock()
	shard.clearMessages(batch)
	shard.clear(batch, kindPostponed, kindGaps, kindHard, kindLog, kindProgress)
	if err := shard.DropSpare(); err != nil {
		return err
	}
	return shard.commitState(batch, pebble.Sync)
}

// SetShardAside links the tables with a shard's messages into a folder of damaged data, and returns which.
// Discard then takes nothing off the disk that the shard may need.
func (s *Store) SetShardAside(m *netmap.Map, number uint32) (string, error) {
	return s.linkAside(m, number, s.shard(number).linkTables)
}

// SetAsideForSifting is SetShardAside for a copy that is to be discarded. The folder goes once it has been sifted.
func (s *Store) SetAsideForSifting(number uint32) (string, error) {
	return s.fillNewAside(func(dir string) error {
		return errors.Join(s.shard(number).linkTables(dir), s.folder.writeNote(dir, epochsName, siftNote))
	})
}

func (s *Store) linkAside(m *netmap.Map, number uint32, link func(dir string) error) (string, error) {
	return s.fillNewAside(func(dir string) error {
		epoch, _, err := s.Holds(number)
		if err == nil {
			err = link(dir)
		}
		if err != nil || epoch != m.Shards[number].Epoch {
			return err
		}
		return s.folder.writeNote(dir, epochsName, epochsNote(m))
	})
}

// fillNewAside flushes the database first, and leaves no folder if it fails.
func (s *Store) fillNewAside(fill func(dir string) error) (string, error) {
	s.linking.Lock()
	defer s.linking.Unlock()
	f := s.folder
	aside, err := f.nextAside()
	if err != nil {
		return "", err
	}
	err = errors.Join(s.db.Flush(), makeDurableDir(f.fs, aside))
	if err == nil {
		err = fill(aside)
	}
	if err != nil {
		return "", errors.Join(err, f.fs.RemoveAll(aside))
	}
	return aside, syncDir(f.fs, aside)
}

// linkTables fails if a compaction replaces one meanwhile.
func (s *Shard) linkTables(dir string) error {
	var progress savepb.Progress
	held, err := s.store.Copy(s.number)
	rots, rotsErr := s.Rots()
	if err = errors.Join(err, rotsErr, s.read(s.store.db, kindProgress, &progress)); err != nil {
		return err
	}
	kinds := []byte{kindRecord}
	// The log shares its tables with other shards, so it is taken only if it can have a post that the records lack.
	if held.Index > progress.Index || slices.ContainsFunc(rots, Rot.HasRecords) {
		kinds = append(kinds, kindLog)
	}
	var tables []pebble.SSTableInfo
	for _, kind := range kinds {
		some, err := s.store.tablesIn(s.bounds(kind))
		if err != nil {
			return err
		}
		tables = append(tables, some...)
	}
	return s.store.link(tables, dir)
}

func (s *Store) link(tables []pebble.SSTableInfo, dir string) (err error) {
	f, linked := s.folder, map[string]bool{}
	for _, table := range tables {
		if name := fileOf(table); err == nil && !linked[name] {
			linked[name], err = true, vfs.LinkOrCopy(f.fs, f.fs.PathJoin(f.dir, databaseName, name), f.fs.PathJoin(dir, name))
		}
	}
	return err
}

// Record returns the newest seat record that the store has of a shard.
func (s *Store) Record(number uint32) (replica.Record, error) {
	var hard savepb.Hard
	err := (&Shard{store: s, number: number}).read(s.db, kindHard, &hard)
	return replica.StoredRecord(&hard), err
}
