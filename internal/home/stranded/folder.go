package stranded

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fileSuffix, draftSuffix = ".posts", ".draft"

// folder is stranded/SHARD in a data folder. Its files are only ever replaced whole.
type folder struct {
	fs  vfs.FS
	dir string
}

// list also deletes any draft that a crash has left.
func (f folder) list() (names []string, _ error) {
	all, err := f.fs.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range all {
		if strings.HasSuffix(name, fileSuffix) {
			names = append(names, name)
		} else if strings.HasSuffix(name, draftSuffix) {
			err = errors.Join(err, f.fs.Remove(f.fs.PathJoin(f.dir, name)))
		}
	}
	return names, err
}

func (f folder) read(name string) (posts []Post, damagedBytes int, _ error) {
	file, err := f.fs.Open(f.fs.PathJoin(f.dir, name))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, 0, err
	}
	posts, damagedBytes = codecOf(name).decode(data)
	return posts, damagedBytes, nil
}

// write deletes a file that is to have no post. After an error the file is either the old one or the new.
func (f folder) write(name string, posts []Post) error {
	path := f.fs.PathJoin(f.dir, name)
	if len(posts) == 0 {
		return errors.Join(f.fs.Remove(path), f.sync())
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	draft, err := f.fs.Create(path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = draft.Write(codecOf(name).encode(posts))
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, f.fs.Remove(path+draftSuffix))
	}
	return errors.Join(f.fs.Rename(path+draftSuffix, path), f.sync())
}

// sync goes up to the data folder, since the two below it may be new.
func (f folder) sync() error {
	parent := f.fs.PathDir(f.dir)
	for _, dir := range []string{f.dir, parent, f.fs.PathDir(parent)} {
		handle, err := f.fs.OpenDir(dir)
		if err != nil {
			return err
		}
		if err := errors.Join(handle.Sync(), handle.Close()); err != nil {
			return err
		}
	}
	return nil
}
