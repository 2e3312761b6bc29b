package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
)

// events hears from Pebble.
type events struct {
	logger  *slog.Logger
	damage  chan error
	dying   sync.Once
	halt    func(cause error)
	volumes *volumes

	// rotten has the file names of damaged tables that can be mended.
	rotten sync.Map
	// heldUp is set once a compaction has met one of those.
	heldUp atomic.Bool
	// excising is the range that a mending is cutting out, or nil.
	excising    atomic.Pointer[Rot]
	compactions *compactions
	taken       takenRoom
	complaints  rate.Sometimes
}

var (
	errDead   = errors.New("the disk failed")
	errWedged = errors.New("an unfinished mending needs a table that is damaged")
)

func newEvents(logger *slog.Logger, halt func(cause error)) *events {
	return &events{
		logger: logger, damage: make(chan error, 1), halt: halt, volumes: newVolumes(),
		compactions: new(compactions), complaints: rate.Sometimes{Interval: time.Second},
	}
}

// foundCorruption does not return to an excise that cannot read a table that it cuts. Pebble would take that
// side of the table for empty, and drop it.
func (e *events) foundCorruption(info pebble.DataCorruptionInfo) {
	if span := e.excising.Load(); span != nil {
		for _, edge := range [...][]byte{span.Lower, span.Upper} {
			if bytes.Compare(info.Bounds.Start, edge) < 0 && info.Bounds.End.IsUpperBoundFor(bytes.Compare, edge) {
				e.Fatalf("a second table went bad during a mending: %v", info.Details)
			}
		}
	}
	_ = e.noteCorruption(&info)
}

func (e *events) noteCorruption(info *pebble.DataCorruptionInfo) error {
	return e.noteTable(filepath.Base(info.Path), info.Bounds.Start, info.Bounds.End.Key, info.Details)
}

// noteTable takes word that the table with some first and last keys is damaged.
func (e *events) noteTable(name string, first, last []byte, cause error) error {
	if !mendable(first, last) {
		return e.check(damaged("%v", cause))
	}
	if _, known := e.rotten.Swap(name, true); !known {
		e.logger.Error("a table is damaged; mending it from another seat", "table", name, "shard", shardOf(first), "error", cause.Error())
	}
	return fmt.Errorf("%w: %s", ErrRotten, name)
}

// check reports err if it is a sign of damage, and returns it.
func (e *events) check(err error) error {
	if err == nil {
		return nil
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return e.noteCorruption(info)
	}
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
		err = damaged("%w", err)
	}
	if errors.Is(err, ErrDamaged) {
		select {
		case e.damage <- err:
		default:
		}
	}
	return err
}

// flushEnded gives up on a flush that failed. Pebble would try it again at once, for ever.
func (e *events) flushEnded(info pebble.FlushInfo) {
	if pebble.IsCorruptionError(info.Err) {
		// Only a mending that release 0.3.0 left in the write-ahead log makes a flush read tables.
		e.die(errWedged)
	}
	if _, ofDisk := errors.AsType[syscall.Errno](info.Err); ofDisk {
		e.Fatalf("%v", info.Err)
	}
}

// failedInBackground does the same for a compaction, unless it met damage, which is mended, or lacked room,
// which the bridge can do without for a while.
func (e *events) failedInBackground(err error) {
	errno, ofDisk := errors.AsType[syscall.Errno](err)
	if ofDisk && errno != syscall.ENOSPC {
		e.Fatalf("%v", err)
	}
	err = e.check(err)
	if errors.Is(err, ErrRotten) {
		e.heldUp.Store(true)
	}
	e.complaints.Do(func() { e.logger.Error("storage error", "error", err.Error()) })
}

func (e *events) compactionBegan(pebble.CompactionInfo) {
	if e.taken.compactions.Add(1) == 1 {
		e.taken.bytes.Store(0)
	}
}

func (e *events) compactionEnded(info pebble.CompactionInfo) {
	e.taken.compactions.Add(-1)
	if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		e.compactions.rest()
	}
}

func (e *events) Infof(format string, args ...any)  { e.logger.Debug(fmt.Sprintf(format, args...)) }
func (e *events) Errorf(format string, args ...any) { e.logger.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return, or Pebble would report the failed write as done.
func (e *events) Fatalf(format string, args ...any) {
	e.die(fmt.Errorf("%w: %s", errDead, fmt.Sprintf(format, args...)))
}

// mustSucceed returns nil, or does not return.
func (e *events) mustSucceed(err error) error {
	if err != nil {
		e.Fatalf("%v", err)
	}
	return nil
}

func (e *events) die(cause error) {
	e.dying.Do(func() { e.halt(cause) })
	select {}
}
