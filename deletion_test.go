package shardline_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestABridgeWhoseOwnSeatIsBehindServesNoDeletedPayload(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		// The deletion is to be in a later page than its message.
		first := post(t, peer, "club", 1, 200)[0]
		leader := network.Leader(t, 0)
		behind := network.Map.Bridges[slices.IndexFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Name != leader })].Name
		parted := func(from, to string) bool { return from == leader && to == behind || from == behind && to == leader }
		time.Sleep(time.Second)
		network.Cables.Cut(parted)
		time.Sleep(5 * time.Second)
		must(peer.Delete(t.Context(), "club", first.ID))(t)

		network.Cables.Cut(func(from, to string) bool {
			return parted(from, to) || from == testnet.Peers && to != behind || to == testnet.Peers && from != behind
		})
		time.Sleep(15 * time.Second)
		read := 0
		for message, err := range peer.History(t.Context(), shardline.Query{Channel: "club", Limit: 1}).Messages() {
			if read++; err != nil || len(message.Payload) > 0 {
				t.Errorf("through %s, the deleted message is %q, %v", peer.Status().Bridge, message.Payload, err)
			}
		}
		if read != 1 {
			t.Errorf("%d messages were read", read)
		}
		network.Cables.Heal()
	})
}
