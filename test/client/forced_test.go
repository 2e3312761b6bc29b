package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAHistoryAfterALostIDGoesOnFromItsResetWithinItsTimes(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		kept := post(t, peer, "club", 1, 3)
		time.Sleep(time.Second)
		// The first force loses nothing, so the channel has no message of the epoch that the second cuts off.
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		lost := post(t, peer, "club", 4, 4)[0].ID
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		post(t, peer, "club", 4, 4)
		time.Sleep(time.Second)
		between := time.Now()
		time.Sleep(time.Second)
		post(t, peer, "club", 5, 5)
		for since, want := range map[time.Time][]uint64{{}: {4, 5}, kept[0].ID.Time(): {4, 5}, between: {5}} {
			history := peer.History(t.Context(), shardline.Query{Channel: "club", After: lost, Since: since})
			if got, reset := seqs(t, history), history.End().Reset; !slices.Equal(got, want) || reset == nil || reset.Seq != 3 {
				t.Errorf("since %v: got %v, and the reset %v", since, got, reset)
			}
		}
	})
}
