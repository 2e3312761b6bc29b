package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// A rolling restart stops the next bridge on this word.
func TestALeavingHolderIsReadyOnlyWithItsQuorum(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		expect := func(ready bool, while string) {
			t.Helper()
			time.Sleep(10 * time.Second)
			if status := n.Bridges[2].Status(""); status.Ready != ready {
				t.Errorf("ready is not %v while %s: %+v", ready, while, status.Shards)
			}
		}
		strand(n, "bridge-3")
		wishSeat(t, n, "bridge-2", "bridge-3", "bridge-2")
		expect(true, "the move waits for its newcomer")
		must(0, n.Bridges[3].Close())(t)
		strand(n, "bridge-2")
		expect(false, "the leaving holder is cut off")
		n.Restart(t, 3)
		time.Sleep(vacatingTime)
		n.Restart(t, 2)
		n.Cables.Heal()
		expect(true, "the seat has moved in its absence")
	})
}
