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

// listAsides returns the tables and logs of this network's folders, with those of their spares, and the drafts of a purge.
// With an error it returns those that it could list.
func (f *Folder) listAsides(m *netmap.Map) (paths, drafts []string, failure error) {
	folders, failure := f.fs.List(f.dir)
	var dirs []string
	for _, name := range folders {
		if asideName.MatchString(name) && !f.isForeign(name, m) {
			dirs = append(dirs, f.fs.PathJoin(f.dir, name))
		}
	}
	for i := 0; i < len(dirs); i++ {
		names, err := f.fs.List(dirs[i])
		if !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
		for _, name := range names {
			switch path := f.fs.PathJoin(dirs[i], name); {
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

// asideFiles returns the tables and logs that can be listed now. It deletes any draft that a crash has left.
func (f *Folder) asideFiles(m *netmap.Map) []string {
	paths, drafts, _ := f.listAsides(m)
	for _, draft := range drafts {
		_ = f.fs.Remove(draft)
	}
	return paths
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
