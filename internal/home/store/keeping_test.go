package store

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble removes obsolete tables in the background, and so at any moment of a start.
func TestATableThatIsRemovedAsAStartEndsDoesNotStay(t *testing.T) {
	t.Parallel()
	for round := range 5000 {
		disk := &sharedDisk{FS: vfs.NewMem()}
		disk.keeping.Store(true)
		var removing sync.WaitGroup
		for i := range 4 {
			name := fmt.Sprint("/", i, ".sst")
			ok(must(disk.FS.Create(name, vfs.WriteCategoryUnspecified)).Close())
			removing.Go(func() { ok(disk.Remove(name)) })
		}
		runtime.Gosched()
		disk.stopKeeping()
		ok((&Store{disk: disk}).RetryRemovals())
		removing.Wait()
		if left := must(disk.List("/")); len(left) > 0 {
			t.Fatalf("round %d left %v", round, left)
		}
	}
}
