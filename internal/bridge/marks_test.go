package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestABridgeOutsideTheShardHasAPostsMarkAsSoonAsItsSenderHasTheAck(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 4, RoundTrip: roundTrip}, func(t *testing.T, n *testnet.Network) {
		outsider := n.Bridges[slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return !n.Map.HasSeat(b.Name, 0) })]
		peer := n.Peer(t)
		for i := range 5 {
			time.Sleep(2070 * time.Millisecond)
			before := outsider.Status("").Marks[0]
			ack, err := peer.Send(testnet.Context(t), "club", nil)
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(roundTrip); outsider.Status("").Marks[0] == before {
				t.Errorf("after post %d the mark is still %v", i, before)
			}
			if outsider.TimeOf(0) < ack.ID.Stamp() {
				t.Errorf("the mark of post %d has come without its time", i)
			}
		}
	})
}
