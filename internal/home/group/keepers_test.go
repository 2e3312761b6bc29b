package group

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
)

// An erasure is in no log, so no refill brings it.
func TestAnErasureOutlastsThreeDisksThatAreEmptiedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "key", nil)
	c.erase("eve")
	c.awaitTombstones(1, c.nodes...)
	for _, n := range c.nodes {
		time.Sleep(4 * mergeInterval) // Until the others have no merge left to do.
		c.stop(n)
		n.fs = vfs.NewMem()
		c.start(n)
		c.awaitCleared(n)
		c.await("three holders", func() bool { return n.host.Load().seat(0).seating.Load().Vacancy() == replica.Nobody })
		for began := time.Now(); len(n.tombstones()) == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > keeperRecheck/3 {
				t.Fatalf("%s does not ask for the erasure", n.name)
			}
		}
	}
}
