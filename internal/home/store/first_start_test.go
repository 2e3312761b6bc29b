package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A folder that is set aside as damaged keeps every shard of a new network from beginning.
func TestAFirstStartThatIsCutShortLeavesNoDamage(t *testing.T) {
	var mu sync.Mutex
	var left []*vfs.MemFS
	memory := vfs.NewCrashableMem()
	open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		left = append(left, memory.CrashClone(vfs.CrashCloneCfg{}),
			memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		return nil
	})), "/data")
	mu.Lock()
	defer mu.Unlock()
	for step, files := range left {
		folder := must(Lock(files, "/data"))
		s, err := folder.Open(network, quiet)
		if err != nil {
			t.Fatalf("after step %d, which left %q: %v", step/2, must(files.List("/data/db")), err)
		}
		ok(errors.Join(s.Close(), folder.Close()))
	}
}
