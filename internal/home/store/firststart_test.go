package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/abrupt"
)

func TestAnIOErrorAtAnyStepOfAFirstStartIsAClearError(t *testing.T) {
	for step, reached := int64(1), true; reached; step++ {
		files, calls := vfs.NewMem(), new(atomic.Int64)
		folder := must(Lock(files, "/data"))
		folder.fs = errorfs.Wrap(lockless{files}, errorfs.InjectorFunc(func(errorfs.Op) error {
			if calls.Add(1) == step {
				return syscall.EIO
			}
			return nil
		}))
		var s *Store
		err := abrupt.Run(func(halt func(error)) (err error) {
			folder.Halt = halt
			s, err = folder.Open(network, quiet)
			return err
		})
		reached = calls.Swap(1<<40) >= step
		if err == nil {
			ok(s.Close())
		} else if errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Errorf("at step %d: %v", step, err)
		}
		ok(folder.Close())
		again, err := folderAt(lockless{files}, "/data").Open(network, quiet)
		if err != nil {
			t.Fatalf("the start after an error at step %d: %v", step, err)
		}
		ok(again.Close())
	}
}
