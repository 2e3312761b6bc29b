package store

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// scrubRate reads 86 GB a day, and leaves even a slow disk most of its time.
const scrubRate = 1 << 20

// pace waits until so many more bytes may be read.
type pace func(bytes int) error

func unpaced(int) error { return nil }

func untilDone(ctx context.Context) pace { return func(int) error { return ctx.Err() } }

func slowly(ctx context.Context) pace {
	limiter := rate.NewLimiter(scrubRate, scrubRate)
	return func(bytes int) error { return limiter.WaitN(ctx, min(bytes, scrubRate)) }
}

// Scrub reads every table once, so that damage is found and mended while the other seats' copies are
// sound. The order is random, so that no table is left out by restarts. It goes on past a table that it cannot check, and then fails.
func (s *Store) Scrub(ctx context.Context) error {
	tables, err := s.listTables()
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	wait := slowly(ctx)
	for _, table := range tables {
		if failure := s.scrubTable(table, wait); ctx.Err() != nil {
			return ctx.Err()
		} else if err == nil && !errors.Is(failure, ErrRotten) {
			err = failure
		}
	}
	return err
}

// ScrubSpares reads every table of every spare once. Nothing mends those, so it returns their damage.
func (s *Store) ScrubSpares(ctx context.Context) error {
	wait := slowly(ctx)
	for number := range uint32(len(s.parts)) {
		shard := s.shard(number)
		if shard.checkSpare(wait) == nil {
			continue
		}
		// The spare may have been dropped meanwhile, so only a look under its lock counts.
		shard.sparing.Lock()
		err := shard.checkSpare(untilDone(ctx))
		shard.sparing.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) checkSpare(wait pace) error {
	_, names, err := s.inspectSpare()
	for i := 0; err == nil && i < len(names); i++ {
		if err = s.store.checkTable(s.store.sparePath(s.number, names[i]), wait); isBadTable(err) {
			return damaged("table %s of the spare of shard %d: %v", names[i], s.number, err)
		}
	}
	return err
}

func isBadTable(err error) bool { return pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) }

func (s *Store) listTables() ([]pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables()
	return slices.Concat(levels...), err
}

func fileOf(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

func (s *Store) pathOf(table pebble.SSTableInfo) string {
	return s.folder.fs.PathJoin(s.folder.dir, databaseName, fileOf(table))
}

// scrubNow checks the table in one file.
func (s *Store) scrubNow(name string) {
	tables, _ := s.listTables()
	for _, table := range tables {
		if fileOf(table) == name {
			_ = s.scrubTable(table, unpaced)
		}
	}
}

// scrubTable reports and returns damage as any read would.
func (s *Store) scrubTable(table pebble.SSTableInfo, wait pace) error {
	err := s.checkTable(s.pathOf(table), wait)
	switch {
	case isBadTable(err):
		return s.events.noteTable(fileOf(table), table.Smallest.UserKey, table.Largest.UserKey, err)
	case errors.Is(err, fs.ErrNotExist):
		return s.checkReplaced(fileOf(table))
	}
	return err
}

// checkReplaced tells a file that a compaction has deleted from one that the database still needs.
func (s *Store) checkReplaced(name string) error {
	tables, err := s.listTables()
	if slices.ContainsFunc(tables, func(table pebble.SSTableInfo) bool { return fileOf(table) == name }) {
		return s.events.check(damaged("table %s is missing", name))
	}
	return err
}

// checkTable goes past Pebble's cache, which would hide damage and lose its content.
func (s *Store) checkTable(path string, wait pace) error {
	file, err := s.disk.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{file, wait})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, s.tables.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

type pacedFile struct {
	vfs.File
	wait pace
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.wait(len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}
