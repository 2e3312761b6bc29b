package store

import (
	"errors"
	"io/fs"
)

// dropHalfSpares deletes what a crash has left of a spare's writing or deletion. Before format 8 that had no note,
// so it would now pass for damage. It stays unless the shard has a copy beside it.
func dropHalfSpares(s *Store) error {
	for number := range uint32(len(s.parts)) {
		shard := s.shard(number)
		_, folderErr := s.folder.fs.Stat(shard.SpareFolder())
		if _, err := s.folder.fs.Stat(s.sparePath(number, spareNoteName)); folderErr != nil || !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		own, err := shard.copyIn(s.db)
		if err == nil && own.Index > 0 {
			err = shard.DropSpare()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
