package bridge_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/test/rig/testnet"
)

// returnAfter stops one bridge of five after some posts. The others then restart, from snapshots with their clocks if goBack
// is set, and pass every number and time in its mark. It reports whether the bridge has proof of a rollback once it is back.
func returnAfter(t *testing.T, n *testnet.Network, goBack bool) bool {
	var others []int
	for i := range n.Bridges {
		others = append(others, i)
	}
	keeper := slices.IndexFunc(others, func(i int) bool { return !n.Map.HasSeat(n.Map.Bridges[i].Name, 0) })
	others = slices.Delete(others, keeper, keeper+1)
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	restart := func(change func(*bridge.Config)) {
		for _, i := range others {
			check(n.Bridges[i].Close())
		}
		for _, i := range others {
			n.Restart(t, i, change)
		}
	}
	post := func(count int) {
		peer := n.Peer(t)
		defer peer.Close()
		for range count {
			testnet.Eventually(t, "a post is saved", func() bool {
				_, err := peer.Send(testnet.Context(t), "club", nil)
				return err == nil
			})
			time.Sleep(time.Second)
		}
	}
	post(3)
	snapshots, takenAt := map[string]string{}, time.Now()
	restart(func(c *bridge.Config) {
		snapshots[c.Dir] = t.TempDir()
		check(os.CopyFS(snapshots[c.Dir], os.DirFS(c.Dir)))
	})
	post(20)
	check(n.Bridges[keeper].Close())
	// Virtual time moves by whole milliseconds, and would give both histories the very same IDs, as no real clock does.
	back := time.Since(takenAt) - 137*time.Microsecond
	restart(func(c *bridge.Config) {
		if goBack {
			check(os.RemoveAll(c.Dir))
			check(os.CopyFS(c.Dir, os.DirFS(snapshots[c.Dir])))
			c.Clock = func() time.Time { return time.Now().Add(-back) }
		}
	})
	post(50)
	restart(func(*bridge.Config) {})
	post(1)
	n.Restart(t, keeper)
	time.Sleep(10 * time.Second)
	return len(n.Bridges[keeper].Status("").RolledBack) > 0
}

func TestAReturningMarkProvesARollbackThatTookTheClocksBack(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 5, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		if !returnAfter(t, n, true) {
			t.Error("the bridge has no proof")
		}
	})
}

func TestAReturningMarkProvesNothingAgainstAShardThatHasOnlyRestarted(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 5, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		if returnAfter(t, n, false) {
			t.Error("the bridge claims a rollback")
		}
	})
}
