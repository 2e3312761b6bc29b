package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A backup begins with a flush, for which Pebble closes its write-ahead log and makes another.
func TestADiskThatFailsAsTheLogIsChangedEndsTheStoreWithoutAPanic(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "create": errorfs.OpCreate} {
		var failing atomic.Bool
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == kind || op.Kind == errorfs.OpReuseForWrite) && strings.HasSuffix(op.Path, ".log") && failing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		// A dead store cannot be closed.
		s := must(must(Lock(files, "/data")).Open(network, quiet))
		failing.Store(true)
		if err := s.Backup("/backup"); !errors.Is(err, errDead) || !errors.Is(s.Death(), errDead) {
			t.Errorf("after a failed %s the backup ended with %v, and the store with %v", name, err, s.Death())
		}
	}
}
