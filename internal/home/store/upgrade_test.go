package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/test/rig/slow"
)

func inMemory(folder string) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	must(vfs.Clone(vfs.Default, memory, folder, "/data", vfs.CloneSync))
	ok(errors.Join(syncDir(memory, "/"), syncDir(memory, "/data"), syncDir(memory, "/data/db")))
	return memory
}

// withDatabase opens a folder's database as it is, with no check or migration.
func withDatabase(files vfs.FS, use func(*seat)) {
	events := newEvents(quiet, func(cause error) { panic(cause) })
	db := must(pebble.Open("/data/db", tuned(files, events)))
	use(&seat{Shard: (&Store{db: db, events: events, parts: make([]part, len(network.Shards))}).shard(7)})
	ok(db.Close())
}

func storedIn(files *vfs.MemFS) (content map[string]string) {
	withDatabase(files.CrashClone(vfs.CrashCloneCfg{}), func(s *seat) { content = s.content() })
	return content
}

// cutsOfAStart returns what a power cut or a kill would leave at each of its syncs, and the content after the whole start.
func cutsOfAStart(t *testing.T, memory *vfs.MemFS) (cuts []*vfs.MemFS, whole map[string]string) {
	var mu sync.Mutex
	started := false
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if !started && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			kill := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
			cuts = append(cuts, memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(kill))
		}
		return nil
	})), "/data")
	mu.Lock()
	started = true
	mu.Unlock()
	return cuts, s.content()
}

func TestACutMigrationLeavesTheOldFormatOrOneThatOlderReleasesRefuse(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for format := 2; format < Format; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			t.Parallel()
			memory := inMemory(fixture(format))
			before := storedIn(memory)
			cuts, whole := cutsOfAStart(t, memory)
			for i, cut := range cuts {
				if left := storedIn(cut); left[string(labelKey)][0] < Format && !maps.Equal(left, before) {
					t.Fatalf("cut %d leaves other content under the label of format %d", i, left[string(labelKey)][0])
				}
				t.Run("", func(t *testing.T) {
					if got := open(t, cut, "/data").content(); !maps.Equal(got, whole) {
						t.Errorf("the next start ends with\n%q\nand not\n%q", got, whole)
					}
				})
			}
		})
	}
}
