//go:build linux

package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestPhonesPlayEveryOpOnThreeMachines(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	played := partitioned()
	for i := range played.Peers {
		played.Peers[i].Phone, played.Peers[i].Reachable = true, false
	}
	playOnThreeMachines(t, played, "--warm-up", "0s")
}

func playGenerated(t *testing.T, spec trace.Spec, flags ...string) (report check.Report) {
	generated, err := trace.Generate(spec)
	if err != nil {
		t.Fatal(err)
	}
	text, err := lab(t, append([]string{"run", saveTrace(t, generated), "--peers-per-process", "100", "--warm-up", "1s"}, flags...)...).Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	if err := json.Unmarshal(text, &report); err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCommonhallInSmall(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	report := playGenerated(t, trace.Spec{Scenario: "commonhall", Peers: 40, Shards: 2, Duration: 15 * time.Second, RateFactor: 0.5})
	if frozen := report.Faults[0].Bridges; report.Phones != 32 || len(frozen) != 2 || frozen[1] != frozen[0]+trace.Zones || report.HistoryMS.Count == 0 {
		t.Errorf("%d phones opened %d channels, and bridges %v froze", report.Phones, report.HistoryMS.Count, frozen)
	}
	if report.Heads < 32*10 || report.WatchMS.Count == 0 {
		t.Errorf("they got %d heads, with the times %+v", report.Heads, report.WatchMS)
	}
	each := report.Rates.BridgeSecond
	if each.WritesByKind["run"] == 0 || each.WritesByKind["echo"] == 0 || each.Segments.Mean < each.WritesToPeers.Mean || each.Handshakes.Mean == 0 ||
		!slices.ContainsFunc(report.Timeline, func(step check.Step) bool { return step.Handshakes > 0 }) {
		t.Errorf("a figure of the bridges is missing: %+v", each)
	}
}

func TestPhonesUseOnlyGatewaysWhichFreezeWithTheirZone(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	spec := trace.Spec{Scenario: "commonhall", Peers: 20, Shards: 1, Bridges: 3, Duration: 10 * time.Second, RateFactor: 0.5}
	report := playGenerated(t, spec, "--gateways", "3")
	if frozen := report.Faults[0].Bridges; len(frozen) != 2 || frozen[1] != frozen[0]+spec.Bridges {
		t.Errorf("the servers %v froze", frozen)
	}
	links := map[bool]int64{}
	for _, server := range report.Bridges {
		links[server.Gateway] += server.Links
	}
	// Each machine's observer is a peer too.
	if others := int64(report.Peers - report.Phones + 1); links[true] == 0 || links[false] > 2*others || report.Cost.GatewayCores == 0 {
		t.Errorf("gateways have %d links and use %v cores, and bridges have %d", links[true], report.Cost.GatewayCores, links[false])
	}
}

func TestASeatsChannelsWaitByTheirTrueAudiences(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	report := playGenerated(t, trace.Spec{Scenario: "seat", Peers: 40, Duration: 5 * time.Second})
	// The median wait for a round is half a tick.
	if largest := report.BySize[len(report.BySize)-1]; largest.MinMembers != 1000 || largest.P50 < 100 {
		t.Errorf("the largest channels are %+v", largest)
	}
}

func TestTheSimulatorRefusesWhatOnlyRealNodesCanPlay(t *testing.T) {
	for _, scenario := range []string{"commonhall", "zone-frozen", "seat"} {
		if err := execute([]string{"simulate", "--scenario", scenario}); err == nil || !strings.Contains(err.Error(), "play it with run") {
			t.Errorf("%s: %v", scenario, err)
		}
	}
}
