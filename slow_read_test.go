package shardline_test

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
	last := post(t, peer, "club", 1, messages)[messages-1]
	l.Send(&wire.Read{Id: 1, Window: 1, Queries: []*wire.Query{{Channel: "club"}}})
	answer(t, l, (*wire.Frame).GetPage)
	must(peer.Delete(t.Context(), "club", last.ID))(t)
	// An answer on a quorum's word comes after the bridge's seat has applied the deletion.
	l.Send(&wire.Read{Id: 2, Queries: []*wire.Query{{Channel: "club"}}})
	answer(t, l, (*wire.Frame).GetReadEnd)
	l.Send(&wire.Credit{Id: 1, Bytes: math.MaxUint32})
	for frame := new(wire.Frame); frame.GetReadEnd() == nil; frame = must(l.ReadWithin(testnet.Patience))(t) {
		if bytes.Contains(frame.GetPage().GetRun().GetRecords(), payload("club", messages)) {
			t.Fatal("the bridge has served the deleted payload")
		}
	}
}
