// Package store keeps a bridge's Raft logs and messages in one Pebble database.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/identity"
)

// Format is the version of the layout in keys.go.
const Format = 1

const (
	databaseName = "db"
	asidePrefix  = "damaged-"
)

// ErrDamaged marks data that fails its checks. The cure is SetAside and a refill from the other seats.
var ErrDamaged = errors.New("the data is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// Store is an open database.
type Store struct {
	folder *Folder
	db     *pebble.DB
	events *events
}

// prepareMalloc does something only where Pebble's cache lives in the C library's heaps.
var prepareMalloc = func() {}

// Open opens the folder's database, or makes one. An error that is ErrDamaged calls for SetAside.
func (f *Folder) Open(network identity.Key, logger *slog.Logger) (*Store, error) {
	prepareMalloc()
	path := f.fs.PathJoin(f.dir, databaseName)
	names, _ := f.fs.List(path)
	restored, err := f.isBackup()
	if err == nil && len(names) == 0 && !f.holdsDamaged() {
		err = f.checkNew(restored)
	}
	if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", f.dir, err)
	}
	events := &events{logger: logger, damage: make(chan error, 1), dead: make(chan struct{}), compactions: newCompactions()}
	options := tuned(f.fs, events)
	options.MemTableSize = f.memTableBytes()
	// Without its manifest, Pebble would start afresh and delete the tables.
	options.ErrorIfNotExists = len(names) > 0
	options.Experimental.CompactionScheduler = events.compactions
	var db *pebble.DB
	opened := make(chan error, 1)
	go func() {
		var err error
		db, err = pebble.Open(path, options)
		opened <- err
	}()
	select {
	case err = <-opened:
	case <-events.dead:
		return nil, events.death
	}
	if errno, ok := errors.AsType[syscall.Errno](err); err != nil && (len(names) == 0 || ok && errno != syscall.ENOENT) {
		return nil, fmt.Errorf("data folder %s: %w", f.dir, err)
	} else if err != nil {
		return nil, damaged("%w", err)
	}
	events.compactions.allow()
	s := &Store{f, db, events}
	if err = s.claim(network); err == nil && restored {
		err = s.distrustBackup()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", f.dir, err), db.Close())
	}
	return s, nil
}

func tuned(files vfs.FS, events *events) *pebble.Options {
	options := &pebble.Options{
		FS: &sharedDisk{FS: files}, Logger: events, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: 384 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 200, LBaseMaxBytes: 512 << 20, MaxOpenFiles: 1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = events.check(info.Details) },
			BackgroundError: events.failedInBackground,
			FlushEnd:        events.flushEnded,
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: 32 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	// Payloads are opaque, and often encrypted.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// memTableBytes keeps Pebble's logs, of which it reuses up to six, within a twentieth of a small disk.
func (f *Folder) memTableBytes() uint64 {
	const least, most = 4 << 20, 64 << 20
	usage, err := f.fs.GetDiskUsage(f.dir)
	if err != nil {
		return most
	}
	return min(max(usage.TotalBytes/128, least), most)
}

// claim marks a new database as the network's, or checks that it is.
func (s *Store) claim(network identity.Key) error {
	label, err := s.get(s.db, labelKey)
	switch {
	case err != nil:
		return err
	case label == nil:
		return s.db.Set(labelKey, append([]byte{Format}, network[:]...), pebble.Sync)
	case label[0] != Format:
		return fmt.Errorf("it has storage format %d, and this release reads format %d", label[0], Format)
	case !bytes.Equal(label[1:], network[:]):
		owner, _ := identity.FromBytes(label[1:])
		return fmt.Errorf("it belongs to network %s, not %s", owner, network)
	}
	return nil
}

// get returns a copy of a value, or nil.
func (s *Store) get(from pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, s.events.check(err)
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// scan visits keys from lower up to upper, until visit returns false or an error.
func (s *Store) scan(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return s.events.check(err)
	}
	for more := iterator.First(); more; more = more && err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			more, err = visit(iterator.Key(), value)
		}
	}
	if closing := iterator.Close(); closing != nil {
		err = closing
	}
	return s.events.check(err)
}

// Sync makes all writes so far durable.
func (s *Store) Sync() error { return s.db.LogData(nil, pebble.Sync) }

// Damage delivers the first damage found while running.
func (s *Store) Damage() <-chan error { return s.events.damage }

// Dead is closed once a write has failed. Calls under way may then never return, nor may Close be called.
func (s *Store) Dead() <-chan struct{} { return s.events.dead }

// Death returns the failure, once Dead is closed.
func (s *Store) Death() error { return s.events.death }

// Close syncs and closes the database.
func (s *Store) Close() error { return s.db.Close() }
