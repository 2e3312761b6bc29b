package store

import (
	"errors"
	"fmt"
	"log/slog"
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

	compactions *compactions
}

// check reports err if it is a sign of damage, and returns it.
func (e *events) check(err error) error {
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
		e.death = fmt.Errorf("the disk failed: "+format, args...)
		close(e.dead)
	})
	select {}
}
