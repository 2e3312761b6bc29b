package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/home/replica"
)

// A spare's folder always has its note under one of two names, so that no missing file can make it pass for worthless.
const (
	spareNoteName = "note.1"
	// voidNoteName is the note's name while the spare is being written or deleted.
	voidNoteName = "void"
)

type spareNote struct {
	Copy replica.Copy `json:"copy"`
	Hard []byte       `json:"hard"`
	// Notes from before store format 8 lack these two.
	Tables   []string `json:"tables"`
	Checksum uint32   `json:"checksum"`
}

func (n spareNote) checksum() uint32 {
	n.Checksum = 0
	text, _ := json.Marshal(n)
	return crc32.ChecksumIEEE(text)
}

// spareNote returns the zero value if there is none.
func (s *Store) spareNote(number uint32) (note spareNote, err error) {
	file, err := s.folder.fs.Open(s.sparePath(number, spareNoteName))
	if errors.Is(err, fs.ErrNotExist) {
		return note, nil
	} else if err != nil {
		return note, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return note, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.DisallowUnknownFields(); decoder.Decode(&note) != nil || note.Checksum != 0 && note.Checksum != note.checksum() {
		return spareNote{}, damaged("the note of the spare of shard %d is garbled", number)
	}
	return note, nil
}

// inspectSpare returns the note and the tables that are there, with ErrDamaged if a file is missing. The caller holds sparing.
func (s *Shard) inspectSpare() (note spareNote, tables []string, err error) {
	names, err := s.store.folder.fs.List(s.SpareFolder())
	if errors.Is(err, fs.ErrNotExist) {
		return note, nil, nil
	} else if err != nil || len(names) == 0 || slices.Contains(names, voidNoteName) {
		return note, nil, err
	}
	note, err = s.store.spareNote(s.number)
	for _, needed := range append(note.Tables, spareNoteName) {
		if err == nil && !slices.Contains(names, needed) {
			err = damaged("the spare of shard %d lacks its file %s", s.number, needed)
		}
	}
	return note, onlyTables(names), err
}

func onlyTables(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
}

// beginSpare makes a folder whose tables do not count yet.
func (s *Shard) beginSpare() error {
	f, dir := s.store.folder, s.SpareFolder()
	if err := s.DropSpare(); err != nil {
		return err
	}
	return cmp.Or(makeDurableDir(f.fs, dir), f.writeNote(dir, voidNoteName, ""), syncDir(f.fs, dir))
}

func (s *Shard) finishSpare(note spareNote) error {
	f, dir := s.store.folder, s.SpareFolder()
	names, err := f.fs.List(dir)
	note.Tables = onlyTables(names)
	note.Checksum = note.checksum()
	text, _ := json.Marshal(note)
	if err := cmp.Or(err, f.writeNote(dir, voidNoteName, string(text)), syncDir(f.fs, dir)); err != nil {
		return err
	}
	s.sparing.Lock()
	defer s.sparing.Unlock()
	return s.renameSpareNote(voidNoteName, spareNoteName)
}

func (s *Shard) renameSpareNote(from, to string) error {
	files := s.store.folder.fs
	return cmp.Or(files.Rename(s.store.sparePath(s.number, from), s.store.sparePath(s.number, to)), syncDir(files, s.SpareFolder()))
}

// DropSpare deletes the shard's, if there is one.
func (s *Shard) DropSpare() error {
	s.sparing.Lock()
	defer s.sparing.Unlock()
	return s.dropSpare()
}

func (s *Shard) dropSpare() error {
	s.sparePurge = nil
	files, dir := s.store.folder.fs, s.SpareFolder()
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && slices.Contains(names, spareNoteName) {
		err = s.renameSpareNote(spareNoteName, voidNoteName)
	}
	for _, name := range names {
		if err == nil && name != voidNoteName {
			err = files.RemoveAll(files.PathJoin(dir, name))
		}
	}
	if err := cmp.Or(err, syncDir(files, dir)); err != nil {
		return err
	}
	return errors.Join(files.RemoveAll(dir), syncDir(files, files.PathDir(dir)))
}
