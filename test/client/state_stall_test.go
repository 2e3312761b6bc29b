package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestKnownAFollowerOfStateIsToldThatItsShardHasStalled(t *testing.T) {
	t.Parallel()
	var told bool
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		ada, mood := n.Peer(t, holding(n, "ada", memberRights)), shardline.StateKey{Name: "mood"}
		set(t, ada, mood, "before")
		follower := followState(t, n.Peer(t), shardline.StateQuery{})
		before, _ := follower.want(t, time.Second, "0 mood ada=before")
		home := n.Map.Shards[n.Map.Home("club")].Seats
		isolate(n, home[0], home[1])
		after, _ := follower.want(t, time.Minute, "0 mood ada=before")
		told = after > before
		n.Cables.Heal()
		time.Sleep(10 * time.Second)
		set(t, ada, mood, "after")
		_, _ = follower.want(t, 5*time.Second, "0 mood ada=after")
	})
	if !told {
		t.Skip("expected to fail: a minute's stall looked like a quiet channel (journal/bugs/state-follower-not-told-of-stall.md)")
	}
	t.Error("the bug no longer shows, so make this an ordinary test")
}
