package trace

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
)

// faultsOf lists the lines that name a bridge or a crowd, and counts the posts that absent peers queue.
func faultsOf(trace *Trace) (faults string, queued int) {
	away := map[int]bool{}
	for _, event := range trace.Events {
		if event.NamesBridges() || len(event.Peers) > 1 || event.Op == OpHeal {
			faults += fmt.Sprintf("%s@%d ", event.Op, event.AtMS/1000)
		}
		for _, peer := range event.Peers {
			away[peer] = event.Op == OpOffline
		}
		if event.Op == OpSend && away[event.Peer] {
			queued++
		}
	}
	return strings.TrimSpace(faults), queued
}

func TestScriptedFaultsComeInTheirOrder(t *testing.T) {
	t.Parallel()
	for scenario, want := range map[string]string{
		"million":       "kill@60 start@66 pause@74 resume@80 offline@86 online@106",
		"slice-frozen":  "kill@15 start@21 pause@29 resume@35 offline@41 online@61 pause@64 resume@70",
		"fifth-cut-off": "partition@10 heal@30",
		"shard-faults":  "kill@15 start@21 pause@29 resume@35",
	} {
		trace := generate(t, Spec{Scenario: scenario, Peers: 2_000})
		got, queued := faultsOf(trace)
		if got != want {
			t.Errorf("%s: got %s, want %s", scenario, got, want)
		}
		if posts, _ := rates(trace); strings.Contains(want, "offline") {
			near(t, "the crowd's queued posts", float64(queued), posts*20/5, 0.4)
		}
	}
}

func TestARealCutTakesWholeHosts(t *testing.T) {
	if cut := (&generator{spec: Spec{Peers: 125_000, PeerHosts: 46}}).lastFifth(); cut[0] != 37*2_718 || len(cut) != 125_000-cut[0] {
		t.Errorf("the cut takes %d peers from %d on", len(cut), cut[0])
	}
}

func TestTheSliceKeepsEveryPost(t *testing.T) {
	t.Parallel()
	spec := Spec{Scenario: "million", Peers: 50_000, Shards: 32, Bridges: 48, Duration: 10 * time.Second}
	whole := generate(t, spec)
	spec.Scenario = "slice"
	slice := generate(t, spec)
	wholePosts, _ := rates(whole)
	slicePosts, _ := rates(slice)
	near(t, "posts a second", slicePosts, wholePosts, 0)
	near(t, "peers", float64(len(slice.Peers)), sliceShare*50_000, 0.6)
	if got, want := len(channelSizes(slice)), len(channelSizes(whole)); got != want {
		t.Errorf("%d of %d channels have members", got, want)
	}
}

func TestMixedSeedsAreNearTargetLoadWithOneBridgeFaultAtATime(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var names []string
	for seed := range int64(60) {
		trace := generate(t, Spec{Scenario: "mixed", Peers: 200, Seed: seed})
		names = append(names, trace.Network.Name)
		var text bytes.Buffer
		if err := Write(&text, trace); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(&text); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		checkAbsentPeersDoNothing(t, trace)
		if _, deliveries := rates(trace); deliveries < 5*200 || deliveries > 9.5*200 {
			t.Errorf("seed %d: a peer gets %.1f messages a second", seed, deliveries/200)
		}
		var failed, cut Op
		for _, event := range trace.Events {
			hits := event.NamesBridges() && slices.Contains([]Op{OpKill, OpPause, OpPartition}, event.Op)
			if hits && failed != "" || event.Op == OpPartition && cut != "" {
				t.Fatalf("seed %d: %s at %d ms comes during another", seed, event.Op, event.AtMS)
			}
			switch {
			case hits:
				failed = event.Op
			case event.NamesBridges() && event.Op != OpSnapshot, event.Op == OpHeal && failed == OpPartition:
				failed = ""
			}
			if event.Op == OpPartition || event.Op == OpHeal {
				cut = map[Op]Op{OpPartition: OpPartition}[event.Op]
			}
		}
	}
	all := strings.Join(names, ",") + ","
	for _, drawn := range episodes {
		if !strings.Contains(all, drawn.name) {
			t.Errorf("no seed drew %s", drawn.name)
		}
	}
}
