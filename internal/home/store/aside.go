package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A database that has been set aside cannot say what it holds, and what a force has lost may be nowhere else.
// So a sound one keeps a note among its files that names the epochs from before which it holds nothing.
// A note that is old, torn or missing only proves less.

const epochsName = "epochs.1"

// siftNote says that no force can want a folder's copy, whatever its epochs.
const siftNote = "only for sifting\n"

// asideName matches only what SetAside makes, so an operator keeps a folder by renaming it.
var asideName = regexp.MustCompile("^" + asidePrefix + "[0-9]+$")

func epochsNote(m *netmap.Map) string {
	digest := sha256.New()
	for _, shard := range m.Shards {
		fmt.Fprintln(digest, shard.Epoch, shard.Forced)
	}
	return fmt.Sprintf("%s %x\n", m.Network, digest.Sum(nil))
}

// readNote returns "" for one that is missing.
func (f *Folder) readNote(database, name string) (string, error) {
	note, err := f.readRaw(f.fs.PathJoin(f.dir, database, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(note.data), err
}

// hasNote is false for one that cannot be read.
func (f *Folder) hasNote(database, name, text string) bool {
	note, err := f.readNote(database, name)
	return err == nil && note == text
}

// NoteEpochs renews the note, if the store has nothing of other epochs than the map's.
func (s *Store) NoteEpochs(m *netmap.Map) error {
	f, note := s.folder, epochsNote(m)
	if f.hasNote(databaseName, epochsName, note) {
		return nil
	}
	for number, shard := range m.Shards {
		spare, spareErr := s.spareNote(uint32(number))
		epoch, held, err := s.Holds(uint32(number))
		if err := errors.Join(err, spareErr); err != nil || held && (epoch != shard.Epoch || spare.Copy.Index > 0) {
			return err
		}
	}
	return f.writeNote(f.fs.PathJoin(f.dir, databaseName), epochsName, note)
}

func uniqueNote(m *netmap.Map) string { return fmt.Sprintln(m.Network, "unique") }

// NoteUnique has the note say that the store may hold what no other bridge does.
func (s *Store) NoteUnique(m *netmap.Map) error {
	if s.folder.hasNote(databaseName, epochsName, uniqueNote(m)) {
		return nil
	}
	return s.folder.NoteUnique(s.folder.fs.PathJoin(s.folder.dir, databaseName), m)
}

// NoteUnique does the same for data that has been set aside in a folder.
func (f *Folder) NoteUnique(dir string, m *netmap.Map) error {
	return f.writeNote(dir, epochsName, uniqueNote(m))
}

func (f *Folder) writeNote(dir, name, note string) error {
	file, err := f.fs.Create(f.fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(note))
	return errors.Join(err, file.Sync(), file.Close())
}

// Asides lists the databases that have been set aside. Those in current can hold only messages of the map's epochs,
// or are kept only until they have been sifted.
func (f *Folder) Asides(m *netmap.Map) (current, doubtful []string) {
	names, _ := f.fs.List(f.dir)
	forced := slices.ContainsFunc(m.Shards, func(shard netmap.Shard) bool { return shard.Epoch > 0 })
	for _, name := range names {
		if !asideName.MatchString(name) {
			continue
		}
		note, err := f.readNote(name, epochsName)
		if err == nil && (note == epochsNote(m) || note == siftNote || !forced && note != uniqueNote(m) && !isForeign(note, m)) {
			current = append(current, name)
		} else {
			doubtful = append(doubtful, name)
		}
	}
	return current, doubtful
}

// isForeign reports whether a database's note names another network.
func isForeign(note string, m *netmap.Map) bool {
	owner, _, _ := strings.Cut(note, " ")
	var network identity.Key
	return network.UnmarshalText([]byte(owner)) == nil && network != m.Network
}

// EraseAside deletes one of the Asides if it finds there only files that have been sifted.
func (s *Store) EraseAside(ctx context.Context, name string, isSifted func(IdleFile) bool) (erased bool, _ error) {
	s.linking.Lock()
	defer s.linking.Unlock()
	f := s.folder
	paths, err := f.FilesOfAside(name)
	files, statErr := f.idleFiles(paths)
	if err = cmp.Or(err, statErr); err != nil || slices.ContainsFunc(files, func(file IdleFile) bool { return !isSifted(file) }) {
		return false, err
	}
	err = f.removeAside(ctx, f.fs.PathJoin(f.dir, name))
	return err == nil, err
}

// removeAside takes the note last, so that an erasure that is cut short can go on.
func (f *Folder) removeAside(ctx context.Context, dir string) error {
	files, err := f.fs.List(dir)
	for _, file := range files {
		if err == nil && file != epochsName {
			err = errors.Join(f.fs.RemoveAll(f.fs.PathJoin(dir, file)), ctx.Err())
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(syncDir(f.fs, dir), f.fs.RemoveAll(dir), syncDir(f.fs, f.dir))
}

// PredatesEpochs reports whether a data folder was last used by a release before 0.5.0, and is no backup.
func PredatesEpochs(disk vfs.FS, dir string) bool {
	lacks := func(path ...string) bool {
		_, err := disk.Stat(disk.PathJoin(path...))
		return errors.Is(err, fs.ErrNotExist)
	}
	names, err := disk.List(disk.PathJoin(dir, databaseName))
	return err == nil && !slices.Contains(names, epochsName) && lacks(dir, backupMark) && !isCheckpoint(names)
}
