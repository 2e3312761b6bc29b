package group

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

// This test is not parallel, since it takes the process's processors.
func TestAHostSeesAQueueForProcessorsComeAndGo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c := newCluster(t, 3, 1)
	c.start(c.nodes[0])
	lag := c.nodes[0].host.Load().config.Lag
	var fed atomic.Bool
	var hogs sync.WaitGroup
	defer fed.Store(true)
	for range 20 {
		hogs.Go(func() {
			for !fed.Load() {
				continue
			}
		})
	}
	c.await("a long wait", func() bool { return lag() > 100*time.Millisecond })
	fed.Store(true)
	hogs.Wait()
	c.await("a short wait", func() bool { return lag() < 10*time.Millisecond })
}

func TestAStarvedSeatWaitsLongerForTimeButAnswersItsCaller(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.lag = func() time.Duration { return time.Minute }
	var syncs sync.RWMutex
	for _, n := range c.nodes {
		n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				syncs.RLock()
				defer syncs.RUnlock()
			}
			return nil
		}))
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.save("club", "a", nil)
	time.Sleep(2 * recentTime)
	syncs.Lock()
	defer syncs.Unlock()

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	spans, problem := c.awaitLeader().host.Load().Locate(ctx, 0, []*wire.Query{{Channel: "club"}})
	if took := time.Since(began); problem != nil || spans[0].Through != 1 || took < 2*(nearFuture+confirmTime) || ctx.Err() != nil {
		t.Errorf("after %v, the answer is %v %v", took, spans, problem)
	}
}
