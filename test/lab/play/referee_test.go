//go:build linux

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
	judge := newReferee(faults, func(string, int) int { return int(looks.Add(1)) })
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

func TestAPauseSparesTheBridgeThatHasJustRestarted(t *testing.T) {
	judge := newReferee([]trace.Event{
		{Op: trace.OpKill, BridgeOf: "club"},
		{Op: trace.OpStart, LastBridges: true},
		{Op: trace.OpPause, BridgeOf: "club"},
		{Op: trace.OpResume, LastBridges: true},
		{Op: trace.OpPause, BridgeOf: "club"},
	}, func(_ string, spared int) int { return spared + 1 })
	if hit := []int{judge.victims[0](), judge.victims[2](), judge.victims[4]()}; !slices.Equal(hit, []int{0, 1, 0}) {
		t.Errorf("the faults hit bridges %v", hit)
	}
}
