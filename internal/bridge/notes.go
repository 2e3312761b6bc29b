package bridge

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/files"
)

// The names of the notes. Outside the data folder they follow Config.Notes and a dot.
const (
	mapsNote      = "maps"
	rollbacksNote = "rollbacks"
	witnessNote   = "witness"
)

// notebook keeps the small files that a bridge's safety rests on in two places, since it can lose either.
// The data folder may be emptied or restored, and the place outside it may be a container's scratch folder.
type notebook struct {
	disk vfs.FS
	dir  string
	// outside is Config.Notes. unwritable is set if that can only be read.
	outside    string
	unwritable bool
	logger     *slog.Logger
	copies     *secondCopies
}

func openNotebook(config Config) notebook {
	n := notebook{disk: cmp.Or(config.FS, vfs.Default), dir: config.Dir, outside: config.Notes, logger: config.Logger}
	n.copies = &secondCopies{logger: config.Logger, byName: map[string]*copyWriter{}, failed: map[string]func() error{}}
	n.unwritable = n.outside != "" && files.CheckWritable(filepath.Dir(n.outside)) != nil
	return n
}

func (n notebook) insidePath(name string) string { return n.disk.PathJoin(n.dir, name) }

// outsidePath returns "" if there is no place outside that can be written.
func (n notebook) outsidePath(name string) string {
	if n.unwritable {
		return ""
	}
	return n.outsideName(name)
}

// outsideName is for reading, since a place that has become read-only still has its notes.
func (n notebook) outsideName(name string) string {
	switch {
	case n.outside == "":
		return ""
	case name == mapsNote:
		return n.outside + ".forks"
	}
	return n.outside + "." + name
}

// witnessPaths falls back on the data folder, where a witness still outlasts the database.
func (n notebook) witnessPaths() (written, former string) {
	inside, outside := n.insidePath(witnessNote), n.outsideName(witnessNote)
	if n.unwritable {
		return inside, outside
	}
	return outside, inside
}

// read returns both copies of a note. One that is missing or cannot be read is nil.
func (n notebook) read(name string) (inside, outside []byte) {
	if n.outside != "" {
		outside = n.readFile(vfs.Default, n.outsideName(name))
	}
	return n.readFile(n.disk, n.insidePath(name)), outside
}

func (n notebook) readFile(disk vfs.FS, path string) (text []byte) {
	file, err := disk.Open(path)
	if err == nil {
		text, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Error("a note cannot be read", "file", path, "error", err)
	}
	return text
}

// write needs the data folder's lock. It fails unless the copy there is durable, since only that one is known to last.
func (n notebook) write(name string, text []byte) error {
	if path := n.outsidePath(name); path != "" {
		var err error
		n.copies.write(path, func() error {
			// After a failure the text may be there without being durable.
			if err == nil && bytes.Equal(n.readFile(vfs.Default, path), text) {
				return nil
			}
			if err = durable.WriteFile(path, text, 0o644); err != nil {
				n.logger.Error("a note is kept only in the data folder", "error", err)
			}
			return err
		})
	}
	if bytes.Equal(n.readFile(n.disk, n.insidePath(name)), text) {
		return nil
	}
	return replaceFile(n.disk, n.insidePath(name), text)
}

// staysBehind repeats a failed write of a note outside the data folder, and reports whether that copy still hangs or fails.
func (n notebook) staysBehind(name string) bool {
	path := n.outsidePath(name)
	n.copies.retry(path)
	return n.copies.behind(path)
}

func replaceFile(disk vfs.FS, path string, text []byte) error {
	draft, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = draft.Write(bytes.Clone(text)) // A vfs.File may change what it is given.
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	folder, err := disk.OpenDir(disk.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
