package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAFollowerFromBeforeManyReadsChecksThemAllInOneGo(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 200 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		ada, query := n.Peer(t, holding(n, "ada", memberRights)), shardline.StateQuery{Channel: "club"}
		older := must(ada.State(t.Context(), query))(t).Cursor
		firstChanges := func() time.Duration {
			set(t, ada, shardline.StateKey{Name: "topic"}, "new")
			began := time.Now()
			for _, err := range ada.FollowState(t.Context(), query, older) {
				if err != nil {
					t.Fatal(err)
				}
				break
			}
			return time.Since(began)
		}
		alone := firstChanges()
		for i := range 8 {
			set(t, ada, shardline.StateKey{Name: "mood"}, fmt.Sprint(i))
			must(ada.State(t.Context(), query))(t)
		}
		if took := firstChanges(); took > 3*alone {
			t.Errorf("the first changes took %v, and %v without the reads", took, alone)
		}
	})
}
