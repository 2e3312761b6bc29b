package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// listIfThere takes only a folder that does not exist for an empty one.
func (f *Folder) listIfThere(dir string) ([]string, error) {
	names, err := f.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// listAsides returns the tables and logs of this network's folders, and the drafts of a purge.
// With an error it returns those that it could list.
func (f *Folder) listAsides(m *netmap.Map) (paths, drafts []string, failure error) {
	names, failure := f.fs.List(f.dir)
	for _, name := range names {
		if !asideName.MatchString(name) {
			continue
		}
		note, err := f.readNote(name, epochsName)
		if err == nil && !isForeign(note, m) {
			var some, someDrafts []string
			some, someDrafts, err = f.listAside(f.fs.PathJoin(f.dir, name))
			paths, drafts = append(paths, some...), append(drafts, someDrafts...)
		}
		failure = cmp.Or(failure, err)
	}
	return paths, drafts, failure
}

// listAside is listAsides for one folder, with its spares.
func (f *Folder) listAside(dir string) (paths, drafts []string, failure error) {
	for dirs := []string{dir}; len(dirs) > 0; dirs = dirs[1:] {
		names, err := f.listIfThere(dirs[0])
		failure = cmp.Or(failure, err)
		for _, name := range names {
			switch path := f.fs.PathJoin(dirs[0], name); {
			case strings.HasPrefix(name, sparePrefix):
				dirs = append(dirs, path)
			case strings.HasSuffix(name, draftSuffix):
				drafts = append(drafts, path)
			case strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log"):
				paths = append(paths, path)
			}
		}
	}
	return paths, drafts, failure
}

// readAsides is readFile for some files of damaged data. It passes over those that have been deleted since they were listed.
func (s *Store) readAsides(ctx context.Context, paths []string, visit func(rawfile.Write) error) error {
	for _, path := range paths {
		err := s.readFile(path, func(w rawfile.Write) error { return cmp.Or(ctx.Err(), visit(w)) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
