// Package store keeps a bridge's Raft logs and messages in one Pebble database.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/files"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	databaseName = "db"
	recoveryName = "recovery"
	mendingName  = "mending"
	asidePrefix  = "damaged-"
)

// ErrDamaged marks data that fails its checks. The cure is SetAside and a refill from the other seats.
var ErrDamaged = errors.New("the data is damaged")

// ErrRotten marks a read of a damaged table whose content another seat can supply. See Shard.Mend.
var ErrRotten = errors.New("a table is damaged, and has yet to be mended")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// Store is an open database.
type Store struct {
	uncounted uncountedNote

	folder *Folder
	db     *pebble.DB
	events *events
	disk   *sharedDisk
	// parts has one for each of the network's shards.
	parts []part
	order purgeOrder
	// longSearch is held by the one search for an ID that has outrun its request's allowance.
	longSearch sync.Mutex
	// tables is how to read and write one.
	tables *pebble.Options
	// copying keeps a purge from emptying a log that a backup has yet to copy.
	copying sync.Mutex
	// backingUp lets one backup run at a time.
	backingUp sync.Mutex
	// These each let in one at a time.
	mending, recovering, linking sync.Mutex
}

// prepareMalloc does something only where Pebble's cache lives in the C library's heaps.
var prepareMalloc = func() {}

// Open opens the folder's database, or makes one. An error that is ErrDamaged calls for SetAside.
func (f *Folder) Open(m *netmap.Map, logger *slog.Logger) (*Store, error) {
	prepareMalloc()
	path := f.fs.PathJoin(f.dir, databaseName)
	names, err := f.listIfThere(path)
	var restored bool
	if err == nil {
		restored, err = f.isBackup(names)
	}
	if err == nil && !restored && neverOpened(names) {
		names, err = nil, f.fs.RemoveAll(path)
	}
	if err == nil && len(names) == 0 {
		err = f.checkNew(restored)
	}
	if err := cmp.Or(err, f.syncLogs(names)); err != nil {
		return nil, fmt.Errorf("data folder %s: %w", f.dir, err)
	}
	var disk *sharedDisk
	events := newEvents(logger, func(cause error) {
		if errors.Is(cause, errWedged) && disk.keeping.Load() {
			// Pebble cannot be closed, so this process cannot use the folder again.
			aside, failure := f.SetAside()
			cause = errors.Join(fmt.Errorf("%w: start the bridge again, to refill what was moved to %s", cause, aside), failure)
		}
		f.halt(cause)
	})
	options := tuned(f.fs, events)
	disk = options.FS.(*sharedDisk)
	disk.keeping.Store(true)
	options.CacheSize, options.MemTableSize = int64(f.Memory.Store()), f.memTableBytes()
	// Without its manifest, Pebble would start afresh and delete the tables.
	options.ErrorIfNotExists = len(names) > 0
	options.Experimental.CompactionScheduler = events.compactions
	var db *pebble.DB
	if restored {
		err = f.checkManifest(path, names, events)
	}
	if err == nil {
		db, err = pebble.Open(path, options)
	}
	if err != nil && (len(names) == 0 || !showsDamage(err)) {
		return nil, fmt.Errorf("data folder %s: %w", f.dir, err)
	} else if err != nil {
		return nil, damaged("%w", err)
	}
	options.EnsureDefaults()
	events.volumes.noteOpened(db)
	s := &Store{folder: f, db: db, events: events, disk: disk, tables: options, parts: make([]part, len(m.Shards))}
	s.uncounted = f.openUncounted(m.Network)
	orphans, err := s.orphansAmong(names)
	err = cmp.Or(err, s.checkNumbering())
	if events.compactions.allow(); err == nil {
		err = s.prepare(m, orphans, restored)
	}
	if err == nil {
		disk.stopKeeping()
		_ = s.RetryRemovals() // The purge tries again, and reports.
		return s, nil
	}
	err = fmt.Errorf("data folder %s: %w", f.dir, err)
	return nil, errors.Join(err, db.Close())
}

// showsDamage tells a database that is broken from a disk that fails, and from one of a later release.
func showsDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT
	}
	return !strings.Contains(err.Error(), "unknown format major version")
}

func (s *Store) prepare(m *netmap.Map, orphans []string, restored bool) error {
	if err := errors.Join(s.claim(m), s.folder.fs.RemoveAll(s.mendingPath()), s.folder.fs.RemoveAll(s.recoveryPath())); err != nil {
		return err
	}
	if err := cmp.Or(s.takeBatons(), s.checkOrphans(orphans), s.loadCuts()); err != nil {
		return err
	}
	if err := s.checkSaved(); err != nil || !restored {
		return err
	}
	return s.distrustBackup()
}

func tuned(disk vfs.FS, events *events) *pebble.Options {
	options := &pebble.Options{
		FS: &sharedDisk{FS: disk, events: events}, Logger: events, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4, L0StopWritesThreshold: 200, LBaseMaxBytes: 512 << 20, MaxOpenFiles: files.StoreShare(files.Limit()) * 9 / 10,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption:  events.foundCorruption,
			BackgroundError: events.failedInBackground,
			CompactionBegin: events.compactionBegan,
			CompactionEnd:   events.compactionEnded,
			FlushEnd:        events.flushEnded,
		},
	}
	// A table is the least that a purge rewrites, and that a mending fetches.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 16 << 20 << min(level, 1)
	}
	options.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, events.volumes.tableEnd(key), nil
	}
	// Otherwise a mending that cannot be done is logged as done, and every flush fails from then on.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Levels[0] = pebble.LevelOptions{BlockSize: 32 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	// Payloads are opaque, and often encrypted.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// memTableBytes keeps Pebble's logs, of which it reuses up to six, within a twentieth of a small disk.
func (f *Folder) memTableBytes() uint64 {
	const least = 4 << 20
	most := uint64(f.Memory.MemTable())
	usage, err := f.fs.GetDiskUsage(f.dir)
	if err != nil {
		return most
	}
	return min(max(usage.TotalBytes/128, least), most)
}

// get returns a copy of a value, or nil.
func (s *Store) get(from reader, key []byte) (value []byte, err error) {
	s.betweenSwaps(from, key, func() {
		var closer io.Closer
		if value, closer, err = from.Get(key); err == nil {
			value = slices.Clone(value)
			_ = closer.Close()
		}
	})
	if failure := s.checkUncut(key, value); failure != nil || errors.Is(err, pebble.ErrNotFound) {
		return nil, failure
	} else if err != nil {
		return nil, s.events.check(err)
	}
	return value, nil
}

// scan visits keys from lower up to upper, until visit returns false or an error.
func (s *Store) scan(from reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	if err := s.checkUncut(lower, nil); err != nil {
		return err
	}
	iterator, err := s.iterate(from, lower, &pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return s.events.check(err)
	}
	for more := iterator.First(); more; more = more && err == nil && iterator.Next() {
		var value []byte
		value, err = iterator.ValueAndErr()
		err = cmp.Or(err, s.checkUncut(iterator.Key(), value))
		if err == nil {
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
