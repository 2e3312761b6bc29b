package store

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// events hears from Pebble.
type events struct {
	logger *slog.Logger
	damage chan error
	dying  sync.Once
	dead   chan struct{}
	death  error

	// rotten has the file names of damaged tables that can be mended.
	rotten      sync.Map
	compactions *compactions
}

var errDead = errors.New("the disk failed")

func newEvents(logger *slog.Logger) *events {
	return &events{logger: logger, damage: make(chan error, 1), dead: make(chan struct{}), compactions: newCompactions()}
}

// unlessDead runs work that would never end if the disk failed under it.
func (e *events) unlessDead(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-e.dead:
		return e.death
	}
}

func (e *events) foundCorruption(info pebble.DataCorruptionInfo) { _ = e.noteCorruption(&info) }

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
	if _, ofDisk := errors.AsType[syscall.Errno](info.Err); ofDisk {
		e.Fatalf("%v", info.Err)
	}
}

// failedInBackground does the same for a compaction, unless it met damage, which is mended, or lacked room,
// which the bridge can do without for a while.
func (e *events) failedInBackground(err error) {
	errno, ofDisk := errors.AsType[syscall.Errno](err)
	if ofDisk && errno != syscall.ENOSPC && !pebble.IsCorruptionError(err) {
		e.Fatalf("%v", err)
	}
	e.compactions.rest()
	e.logger.Error("storage error", "error", e.check(err).Error())
}

func (e *events) Infof(format string, args ...any)  { e.logger.Debug(fmt.Sprintf(format, args...)) }
func (e *events) Errorf(format string, args ...any) { e.logger.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return, or Pebble would report the failed write as done.
func (e *events) Fatalf(format string, args ...any) {
	e.dying.Do(func() {
		e.death = fmt.Errorf("%w: %s", errDead, fmt.Sprintf(format, args...))
		close(e.dead)
	})
	select {}
}
