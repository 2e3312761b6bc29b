package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAReadWaitsForTheSilentHomeThatAloneCanTellWhetherItsIDWasLost(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		post := func(shard uint32) chain.ID {
			time.Sleep(time.Second)
			ack, err := peer.Send(testnet.Context(t), localnet.ChannelIn(n.Map, shard, "club"), nil)
			if err != nil {
				t.Fatal(err)
			}
			return ack.ID
		}
		post(0)
		beforeGap := post(1)
		post(0)
		inGap, leader := post(1), n.Leader(t, 0)
		n.Restart(t, slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == leader }))
		n.AwaitReady(t)
		post(0)
		asked := n.Bridges[slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return n.Map.HasSeat(b.Name, 0) })]
		problemAfter := func(id chain.ID) *wire.Problem {
			return asked.Homes().Locate(t.Context(), []*wire.Query{{Channel: localnet.ChannelIn(n.Map, 0, "club"), AfterId: id[:]}})[0].Problem
		}
		n.Cables.Cut(func(from, to string) bool { return n.Map.HasSeat(from, 1) || n.Map.HasSeat(to, 1) })
		for range 2 {
			if problem := problemAfter(inGap); problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
				t.Errorf("a read after an ID in a gap got the problem %v", problem)
			}
			if problem := problemAfter(beforeGap); problem != nil {
				t.Errorf("a read after an ID in no gap got the problem %v", problem)
			}
			time.Sleep(5 * time.Second)
		}
		n.Cables.Heal()
		testnet.Eventually(t, "the read to go on", func() bool { return problemAfter(inGap) == nil })
	})
}
