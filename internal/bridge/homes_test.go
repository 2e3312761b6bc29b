package bridge_test

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Seats that have restarted may have been rolled back, and nothing checks a range's first page against its cursor.
func TestNoPageIsLoadedForARangeThatWasLocatedBeforeItsSeatRestarted(t *testing.T) {
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	if _, err := n.Peer(t).Send(testnet.Context(t), "club", nil); err != nil {
		t.Fatal(err)
	}
	far := n.Bridges[slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return !n.Map.HasSeat(b.Name, 0) })]
	locate := func() history.View {
		var found history.Located
		testnet.Eventually(t, "the home answers", func() bool {
			found = far.Homes().Locate(t.Context(), []*wire.Query{{Channel: "club"}})[0]
			return found.Problem == nil
		})
		return history.View{Channel: "club", Via: found.Via}
	}
	loads := func(view history.View) bool {
		_, problem := far.Homes().Fetch(view, 0, 1)
		return problem == nil
	}
	before := locate()
	if !loads(before) {
		t.Fatal("no page is loaded at all")
	}
	source := slices.IndexFunc(n.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == far.Status("").Feeds[0].Source })
	n.Restart(t, source)
	n.AwaitReady(t)
	if after := locate(); after == before || loads(before) || !loads(after) {
		t.Errorf("%v loads: %v; %v loads: %v", before, loads(before), after, loads(after))
	}
}
