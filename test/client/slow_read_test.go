package client_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAReadInProgressGetsNoPayloadThatItsBridgeHasDeleted(t *testing.T) {
	t.Parallel()
	const messages = 300
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer, l := network.Peer(t), bareLink(t, network, identity.Generate(), "ada")
	last := postMany(t, peer, "club", 1, messages)[messages-1]
	l.Send(&wire.Read{Id: 1, Window: 1, Queries: []*wire.Query{{Channel: "club"}}})
	answer(t, l, (*wire.Frame).GetPage)
	must(peer.Delete(t.Context(), "club", last.ID))(t)
	// A status may lag an ack, but not the one before it.
	post(t, peer, "lobby", 1, 1)
	// The bridge may read from another seat, so no answer shows that its own has the deletion.
	applied := func(i int) uint64 { return network.Bridges[i].Status("").Shards[0].Applied }
	saved := max(applied(0), applied(1), applied(2))
	testnet.Eventually(t, "the bridge has applied the deletion", func() bool { return applied(0) >= saved })
	l.Send(&wire.Credit{Id: 1, Bytes: math.MaxUint32})
	for frame := new(wire.Frame); frame.GetReadEnd() == nil; frame = must(l.ReadWithin(testnet.Patience))(t) {
		if bytes.Contains(frame.GetPage().GetRun().GetRecords(), payload("club", messages)) {
			t.Fatal("the bridge has served the deleted payload")
		}
	}
}
