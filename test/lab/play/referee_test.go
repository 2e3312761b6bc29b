package play

import (
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

func TestAllMachinesHitOneBridgeWhileTheLeadMoves(t *testing.T) {
	var looks atomic.Int64
	faults := []trace.Event{{Op: trace.OpKill, BridgeOf: "a"}, {Op: trace.OpStart, LastBridges: true}, {Op: trace.OpPause, BridgeOf: "a"}}
	judge := newReferee(faults, func(string) int { return int(looks.Add(1)) })
	server := httptest.NewServer(judge)
	defer server.Close()
	address := netip.MustParseAddrPort(server.Listener.Addr().String())
	layout := &site.Site{Hosts: []netip.Addr{address.Addr()}}
	layout.Port = address.Port() - layout.Referee().Port()
	for line, want := range []int{0: 1, 2: 2} {
		if want == 0 {
			continue
		}
		machines := []*machine{{site: layout, referee: judge}, {site: layout}, {site: layout}}
		victims := make([]int, len(machines))
		var asking sync.WaitGroup
		for i, m := range machines {
			asking.Go(func() { victims[i], _ = m.victimOf(t.Context(), line) })
		}
		if asking.Wait(); !slices.Equal(victims, []int{want, want, want}) {
			t.Errorf("line %d hits bridges %v", line, victims)
		}
	}
}
