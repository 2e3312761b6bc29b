package bridge_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestADeadBridgesMembersNeedNoStandbyToKeepTheirPlaces(t *testing.T) {
	const peers = 30
	tight := func(l *netmap.Limits) { l.ShardPeers, l.BridgeLinks = peers, peers/2+2 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, Limits: tight, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		for range peers {
			n.Peer(t)
		}
		time.Sleep(10 * time.Second)
		if err := n.Bridges[0].Close(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2500 * time.Millisecond)
		if members := n.Bridges[1].Status("").Shards[0].Members + n.Bridges[2].Status("").Shards[0].Members; members != peers {
			t.Errorf("%d of %d are back", members, peers)
		}
	})
}
