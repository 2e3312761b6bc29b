package bridge_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A shard stays below the level for as long as one of its seats has an earlier release, even if that bridge is down.
func TestARevocationUnderAPrefixIsRefusedUntilEveryShardHasItsLevel(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		time.Sleep(2 * time.Second)
		token, err := access.RevokeByAnyClock(n.Issuer, "eve", access.Extent{Prefix: new("club/")}, time.Now(), 0)
		if err != nil {
			t.Fatal(err)
		}
		request, seat := access.RevokeRequest(token), n.Map.Shards[1].Seats[0]
		early := n.Bridges[0].RevokeAtLevel(request, seat, 1, feature.State-1)
		if !strings.Contains(early.Problem.GetDetail(), "upgrade all the bridges") || len(early.SavedBy) > 0 {
			t.Errorf("below the level, %q saved it: %v", early.SavedBy, early.Problem)
		}
		if late := n.Bridges[0].RevokeAtLevel(request, seat, 1, feature.State); late.Problem != nil || !slices.Contains(late.FinalOn, seat) {
			t.Errorf("at the level, %q saved it: %v", late.FinalOn, late.Problem)
		}
	})
}
