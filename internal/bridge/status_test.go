package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// A bridge deletes a former seat's data on this word.
func TestAShardCountsAsServedOnlyWhileAQuorumAnswers(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		seats := n.Map.Shards[0].Seats[:]
		var unseated int
		for slices.Contains(seats, n.Map.Bridges[unseated].Name) {
			unseated++
		}
		expect := func(served bool, while string) {
			t.Helper()
			if time.Sleep(5 * time.Second); n.Bridges[unseated].Served(0) != served {
				t.Errorf("served is not %v while %s", served, while)
			}
		}
		expect(true, "all is well")
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(seats, from) && slices.Contains(seats, to) })
		expect(false, "each seat answers, but reaches no other")
		n.Cables.Heal()
		expect(true, "they are together again")
	})
}
