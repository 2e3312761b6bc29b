package group

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestEraseReachesThePostsThatTheLeaderHasTakenAndNotYetSaved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	var slow atomic.Bool
	for _, n := range c.nodes {
		n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.save("club", "first", []byte("spam"))
	slow.Store(true)
	var answered sync.WaitGroup
	leader := c.awaitLeader().host.Load()
	for i := range 20 {
		answered.Add(1)
		leader.Save(0, newSend("club", fmt.Sprint(i), []byte("spam")), func(*wire.Ack) { answered.Done() })
	}
	c.await("the erasure", func() bool {
		return c.awaitLeader().host.Load().Erase(t.Context(), "operator", &wire.Erase{User: "ada"}).Problem == nil
	})
	answered.Wait()
	records := c.history(c.awaitLeader(), "club")
	if i := slices.IndexFunc(records, func(r chain.Record) bool { return string(r.Payload()) == "spam" }); i >= 0 {
		t.Errorf("record %d of %d has its text", i+1, len(records))
	}
}
