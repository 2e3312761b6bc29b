package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/home/store/blank"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// Writing a spare's damaged table again would hide its damage from the checks that follow when it is taken back. So a damaged
// spare with text that must go moves to a damaged-N folder. The purge there needs no sound file, and a force can still recover it.

// ErrSpareSetAside says that the shard no longer has its spare.
var ErrSpareSetAside = errors.New("the spare was damaged and had deleted text, so it has been set aside")

// setSpareAsideFor takes a failure of the spare's purge, and returns it unless the spare has been moved.
// A following backup has no map here, and exits on such damage.
func (s *Shard) setSpareAsideFor(failure error, cutoff expiry.Cutoff) error {
	if !isBadTable(failure) && !errors.Is(failure, ErrDamaged) || s.store.folder.Map == nil {
		return failure
	}
	s.sparing.Lock()
	defer s.sparing.Unlock()
	if doomed, err := s.spareHasDoomedText(cutoff); !doomed {
		return errors.Join(failure, err)
	}
	files, from := s.store.folder.fs, s.SpareFolder()
	aside, err := s.store.fillNewAside(func(dir string) error { return files.Rename(from, files.PathJoin(dir, files.PathBase(from))) })
	if aside == "" {
		return errors.Join(failure, err)
	}
	s.sparePurge = nil
	return errors.Join(fmt.Errorf("%w in %s: %s", ErrSpareSetAside, aside, failure.Error()), err, syncDir(files, files.PathDir(from)))
}

// spareHasDoomedText tries the purge of a damaged-N folder on the tables that need reading, and keeps nothing of it.
func (s *Shard) spareHasDoomedText(cutoff expiry.Cutoff) (doomed bool, failure error) {
	files := s.store.folder.fs
	names, failure := files.List(s.SpareFolder())
	chooser := s.store.newChooser(s.store.folder.Map(), func(uint32) expiry.Cutoff { return cutoff }, tracesByShard{})
	for _, name := range onlyTables(names) {
		if s.sparePurge != nil && s.sparePurge.isClean(name) {
			continue
		}
		file, err := s.store.folder.readRaw(s.store.sparePath(s.number, name))
		if failure = cmp.Or(failure, err); blank.Table(file.data, s.store.tables.MakeReaderOptions(), chooser) {
			return true, nil
		}
	}
	return false, cmp.Or(failure, chooser.err)
}
