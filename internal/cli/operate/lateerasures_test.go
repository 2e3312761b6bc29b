package operate

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAnErasureOnTheOldSideOfAForceIsAFaultUntilItIsRepeated(t *testing.T) {
	forced := &netmap.Map{Version: 1000, Shards: []netmap.Shard{{Epoch: 1, Forced: 1000}, {}}}
	n := &Network{Dir: t.TempDir(), Map: forced}
	want := func(faults int, after string, added ...erasure) {
		t.Helper()
		check(t, n.noteErasures(added))
		if got := n.LateErasures(); len(got) != faults {
			t.Errorf("after %s, the faults are %q", after, got)
		}
	}
	want(0, "an erasure before the force", erasure{User: "bob", ThroughMs: 999})
	want(0, "one in a shard that was not forced", erasure{User: "ada", Shard: 1, ThroughMs: 2000})
	want(1, "one on the old side", erasure{User: "ada", ThroughMs: 2000})
	want(1, "another user's", erasure{User: "bob", Epoch: 1, ThroughMs: 3000})
	want(0, "its repeat under clocks that are behind", erasure{User: "ada", Epoch: 1, ThroughMs: 1500})

	want(1, "one that is dated ahead", erasure{User: "cy", ThroughMs: 5000})
	check(t, n.excuseErasures(forced))
	want(0, "a force that knew of it")
}
