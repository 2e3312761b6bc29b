package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

const (
	// backupMark is an empty file that lies in a backup until a bridge first opens it.
	backupMark = "BACKUP"
	// draftName is the folder in which a backup is put together.
	draftName = "unfinished"
)

// Backup writes a consistent copy into a new folder, which can later serve as a data folder. Each of
// finish may add files to the draft, or refuse it. The database arrives last and in one step, and no
// bridge starts from a backup that lacks it.
func (s *Store) Backup(ctx context.Context, dir string, finish ...func(draft string) error) error {
	files := s.folder.fs
	mark, draft := files.PathJoin(dir, backupMark), files.PathJoin(dir, draftName)
	if err := cmp.Or(s.folder.checkNotOwn(dir), checkVacant(files, dir)); err != nil {
		return err
	}
	s.backingUp.Lock()
	defer s.backingUp.Unlock()
	if err := makeDurableDir(files, dir); err != nil {
		return err
	}
	lock, err := files.Lock(mark)
	if err != nil {
		return fmt.Errorf("backup folder %s cannot be written, or another backup is writing it: %w", dir, err)
	}
	defer lock.Close()
	// Another backup may have finished meanwhile.
	if err := checkVacant(files, dir); err != nil {
		return err
	}
	s.disk.backup.Store(&ctx)
	defer s.disk.backup.Store(nil)
	if err := s.draftBackup(ctx, draft, finish); err != nil {
		return errors.Join(err, files.RemoveAll(draft), files.Remove(mark))
	}
	return publishBackup(files, draft, dir)
}

// checkNotOwn refuses the parts of a data folder that its bridge clears by itself.
func (f *Folder) checkNotOwn(dir string) error {
	own, ownErr := filepath.Abs(f.dir)
	path, err := filepath.Abs(dir)
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		name := filepath.Base(path)
		cleared := slices.Contains([]string{databaseName, recoveryName, mendingName, backupMark}, name) || strings.HasPrefix(name, asidePrefix)
		if cleared && isSameFolder(parent, own) {
			return fmt.Errorf("the bridge uses %s in its data folder itself, and would delete a backup there", name)
		}
	}
	return cmp.Or(ownErr, err)
}

// isSameFolder sees through symbolic links and mounts.
func isSameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return a == b || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// checkVacant allows what a backup that was killed has left.
func checkVacant(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("backup folder %s: %w", dir, err)
	} else if slices.Contains(names, backupMark) {
		names = slices.DeleteFunc(names, func(name string) bool { return name == backupMark || name == draftName })
	}
	if len(names) > 0 {
		return fmt.Errorf("backup folder %s is not empty", dir)
	}
	return nil
}

func (s *Store) draftBackup(ctx context.Context, draft string, finish []func(draft string) error) error {
	files := s.folder.fs
	// A restore notices a table that is missing or cut short, and does not notice that of a write-ahead log.
	if err := errors.Join(syncDir(files, files.PathDir(draft)), files.RemoveAll(draft), s.db.Flush()); err != nil {
		return err
	}
	copied := files.PathJoin(draft, databaseName)
	err := s.checkpoint(copied)
	if err == nil {
		err = s.checkCopy(ctx, copied)
	}
	for i := range s.parts {
		if err == nil && len(s.parts[i].cutRanges()) > 0 {
			err = fmt.Errorf("a table of shard %d is damaged, so try again once the bridge has mended it", i)
		}
	}
	for _, step := range finish {
		if err == nil {
			err = step(draft)
		}
	}
	return err
}

// checkpoint holds a purge up only while it copies the logs.
func (s *Store) checkpoint(dir string) error {
	var tables lateCopies
	s.copying.Lock()
	s.disk.late.Store(&tables)
	err := s.db.Checkpoint(dir, pebble.WithFlushedWAL())
	s.disk.late.Store(nil)
	s.copying.Unlock()
	return tables.finish(s.disk, dir, err)
}

func publishBackup(files vfs.FS, draft, dir string) error {
	names, err := files.List(draft)
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == databaseName }), databaseName)
	for _, name := range names {
		if err == nil {
			err = errors.Join(files.Rename(files.PathJoin(draft, name), files.PathJoin(dir, name)), syncDir(files, dir))
		}
	}
	if err != nil {
		return err
	}
	return files.Remove(draft)
}

// checkCopy keeps damage that nothing has read yet from passing into a backup.
func (s *Store) checkCopy(ctx context.Context, dir string) error {
	files := s.folder.fs
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		if err := s.checkTable(files.PathJoin(dir, name), untilDone(ctx)); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			s.scrubNow(name)
			return fmt.Errorf("the copy of table %s is damaged, so try again once the bridge has mended it: %w", name, err)
		}
	}
	return nil
}

// isBackup reports whether the folder is a backup that no bridge has opened yet, and is being restored.
// It takes the files of the database.
func (f *Folder) isBackup(names []string) (bool, error) {
	_, err := f.fs.Stat(f.fs.PathJoin(f.dir, backupMark))
	switch unmarked := errors.Is(err, fs.ErrNotExist); {
	case f.following || unmarked && !isCheckpoint(names):
		return false, nil
	case unmarked:
		// Opening the database takes the other sign away.
		return true, errors.Join(f.writeNote(f.dir, backupMark, ""), syncDir(f.fs, f.dir))
	}
	return err == nil, err
}

// isCheckpoint tells a backup whose mark has been lost: its database has tables, and none of the files that a bridge leaves there.
func isCheckpoint(names []string) bool {
	return len(onlyTables(slices.Clone(names))) > 0 &&
		!slices.ContainsFunc(names, func(name string) bool { return name == "LOCK" || name == diskIDName || name == epochsName })
}

// checkManifest finds a backup whose manifest has lost its last record. Pebble takes that for a crash, and would
// delete the tables of the last flush. No crash has touched a backup, unless an earlier start has left its lock there.
func (f *Folder) checkManifest(path string, names []string, events *events) error {
	var newest uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, ".sst"), 10, 64); err == nil {
			newest = max(newest, number)
		}
	}
	if newest == 0 || slices.Contains(names, "LOCK") {
		return nil
	}
	options := tuned(lockless{f.fs}, events)
	options.ReadOnly = true
	db, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	levels, err := db.SSTables()
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	if !slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return uint64(table.BackingSSTNum) == newest }) {
		return fmt.Errorf("the backup's manifest does not name its newest table, %06d.sst", newest)
	}
	return nil
}

// lockless opens a database and leaves no lock file in it. The folder's lock covers it.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// checkNew keeps a restore that went wrong from passing for an empty folder, from which a forced
// shard would begin without its messages. Beside damaged data, the lack of a database is no surprise.
func (f *Folder) checkNew(restored bool) error {
	names, err := f.fs.List(f.dir)
	if err != nil || slices.ContainsFunc(names, isDamagedData) {
		return err
	} else if restored {
		return errors.New("it is an unfinished backup, or its db folder is empty")
	}
	for _, name := range names {
		if _, err := f.fs.Stat(f.fs.PathJoin(f.dir, name, backupMark)); err == nil {
			return fmt.Errorf("it has no database, and a backup lies one level down, in %s: move that up or away", name)
		} else if errors.Is(err, syscall.EIO) {
			return err
		}
		if strings.HasPrefix(name, "MANIFEST-") {
			return fmt.Errorf("it has a database's files, which belong one level down, in %s", databaseName)
		}
	}
	return nil
}

// distrustBackup makes the seats of a restored backup newcomers, as empty ones are. Two of them
// then wait to be forced, where they would have reused the numbers of all that was saved since.
func (s *Store) distrustBackup() error {
	files, dir := s.folder.fs, s.folder.dir
	batch := s.db.NewBatch()
	defer batch.Close()
	err := s.scan(s.db, []byte{kindHard}, []byte{kindHard + 1}, func(key, value []byte) (bool, error) {
		var hard savepb.Hard
		if err := hard.UnmarshalVTUnsafe(value); err != nil {
			return false, damaged("%w", err)
		}
		hard.ClearedAt, hard.Founding = 0, false
		return true, batch.Set(key, savepb.Encode(&hard), nil)
	})
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	// An empty note proves nothing of epochs, and tells the folder from an older release's once the mark has gone.
	database := files.PathJoin(dir, databaseName)
	if err := errors.Join(s.folder.writeNote(database, epochsName, ""), syncDir(files, database)); err != nil {
		return err
	}
	return errors.Join(files.Remove(files.PathJoin(dir, backupMark)), syncDir(files, dir), savedNote{s.folder}.remove())
}
