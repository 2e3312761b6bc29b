package trace

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestCommonhallHasItsLoadsAndFaultsInTurn(t *testing.T) {
	const peers, seconds = 3_000, 180
	trace := generate(t, Spec{Scenario: "commonhall", Peers: peers})
	var faults [][3]int
	var reconnects, opens float64
	for _, event := range trace.Events {
		switch {
		case event.Zone != nil || len(event.Peers) > 1:
			faults = append(faults, [3]int{int(event.AtMS / 1000), len(event.Bridges), len(event.Peers)})
		case event.Op == OpOnline && trace.Peers[event.Peers[0]].Phone:
			reconnects++
		case event.Newest == 50:
			opens++
		}
	}
	want := [][3]int{{60, 2, 0}, {80, 2, 0}, {95, 0, 600}, {115, 0, 600}, {139, 0, 2400}, {140, 0, 2400}}
	if !slices.Equal(faults, want) || trace.Phones() != 2400 || trace.Network.Bridges != 6 {
		t.Errorf("%d phones on %d bridges, and as seconds, bridges and peers the faults are %v", trace.Phones(), trace.Network.Bridges, faults)
	}
	bySize := map[int]int{}
	for _, peer := range trace.Peers {
		bySize[min(len(peer.Watch), 100)]++
	}
	if !maps.Equal(bySize, map[int]int{0: 600, 50: 2388, 100: 12}) {
		t.Errorf("by their sidebars' sizes up to 100, the peers are %v", bySize)
	}
	near(t, "reconnects a phone-second", reconnects/2400/seconds, 0.01, 0.12)
	near(t, "opened channels a peer-second", opens/peers/seconds, 0.02, 0.1)
}

func TestPhonesChangeNoPostAndSpareTheRelays(t *testing.T) {
	without, with := generate(t, Spec{Peers: 500}), generate(t, Spec{Peers: 500, Phones: 0.5})
	if with.Phones() != 250 || !reflect.DeepEqual(with.Events, without.Events) {
		t.Errorf("there are %d phones, or the events differ", with.Phones())
	}
	for number, peer := range with.Peers {
		if peer.Reachable != without.Peers[number].Reachable {
			t.Fatalf("relay %d has become a phone", number)
		}
	}
}

func TestASeatGetsThePostsOfTheWholeNetwork(t *testing.T) {
	trace := generate(t, Spec{Scenario: "seat", Peers: 400, Duration: 30 * time.Second})
	_, deliveries := rates(trace)
	near(t, "deliveries a peer-second", deliveries/390, 7, 0.25)
	if trace.StandIns() != 10 || trace.Audiences[0] != (Audience{TownSquare, 24_000}) || len(trace.Audiences) != len(channelSizes(trace)) {
		t.Errorf("%d stand-ins, and %d audiences from %v on", trace.StandIns(), len(trace.Audiences), trace.Audiences[0])
	}
}
