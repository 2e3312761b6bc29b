package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/replica/savepb"
)

// backupMark is an empty file that lies in a backup until a bridge first opens it.
const backupMark = "BACKUP"

// Backup writes a consistent copy into a new folder, which can later serve as a data folder.
func (s *Store) Backup(dir string) error {
	files := s.folder.fs
	if names, _ := files.List(dir); len(names) > 0 {
		return fmt.Errorf("backup folder %s is not empty", dir)
	}
	// A restore notices a table that is missing or cut short, and does not notice that of a write-ahead log.
	if err := s.db.Flush(); err != nil {
		return err
	}
	if err := makeDurableDir(files, dir); err != nil {
		return err
	}
	mark, err := files.Create(files.PathJoin(dir, backupMark), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(mark.Close(), syncDir(files, dir)); err != nil {
		return err
	}
	if err := s.db.Checkpoint(files.PathJoin(dir, databaseName), pebble.WithFlushedWAL()); err != nil {
		return errors.Join(err, files.Remove(files.PathJoin(dir, backupMark)))
	}
	return nil
}

// isBackup reports whether the folder is a backup that no bridge has opened yet.
func (f *Folder) isBackup() (bool, error) {
	_, err := f.fs.Stat(f.fs.PathJoin(f.dir, backupMark))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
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
	return errors.Join(files.Remove(files.PathJoin(dir, backupMark)), syncDir(files, dir))
}
