package trace

import (
	"bytes"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
)

func generate(t testing.TB, spec Spec) *Trace {
	t.Helper()
	trace, err := Generate(spec)
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

func channelSizes(trace *Trace) map[string]int {
	sizes := map[string]int{}
	for _, peer := range trace.Peers {
		for _, name := range peer.Channels {
			sizes[name]++
		}
	}
	return sizes
}

// rates returns posts and deliveries a second.
func rates(trace *Trace) (posts, deliveries float64) {
	sizes, seconds := channelSizes(trace), float64(trace.Network.DurationMS)/1000
	for _, event := range trace.Events {
		if event.Op == OpSend {
			posts, deliveries = posts+1/seconds, deliveries+float64(sizes[event.Channel])/seconds
		}
	}
	return posts, deliveries
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	t.Logf("%s: %.6g, against %.6g", what, got, want)
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is off by more than %g%%", what, 100*tolerance)
	}
}

func TestModelMeetsItsTable(t *testing.T) {
	slow.Test(t)
	for _, row := range []struct {
		spec            Spec
		shards, bridges int
		posts           float64
	}{
		{Spec{Peers: 2_000}, 4, 4, 130},
		{Spec{Peers: 10_000, Shards: 1, Bridges: 3}, 1, 3, 150},
		{Spec{Scenario: "full-shard"}, 1, 3, 1_650},
		{Spec{Scenario: "stand-in"}, 16, 12, 250},
		{Spec{Peers: 1_000_000, Duration: 10 * time.Second}, 128, 192, 3_000},
	} {
		row.spec.Seed = 1
		trace := generate(t, row.spec)
		if trace.Network.Shards != row.shards || trace.Network.Bridges != row.bridges {
			t.Errorf("got %+v, want %d shards and %d bridges", trace.Network, row.shards, row.bridges)
		}
		peers, joined, reachable := float64(len(trace.Peers)), 0, 0
		for _, peer := range trace.Peers {
			if joined += len(peer.Channels); len(peer.Channels) == 0 {
				t.Fatal("a peer has no channel")
			}
			if peer.Reachable {
				reachable++
			}
		}
		posts, deliveries := rates(trace)
		near(t, "posts a second", posts, row.posts, 0.05)
		near(t, "deliveries a second to a peer", deliveries/peers, 7, 0.05)
		near(t, "channels a peer", float64(joined)/peers, 4.2, 0.05)
		near(t, "reachable share", float64(reachable)/peers, 0.4, 0.1)
		near(t, "the town square's share", float64(channelSizes(trace)[TownSquare])/peers, 0.15, 0.1)
	}
}

func TestSmallNetworksKeepTheLoadOnAPeer(t *testing.T) {
	for _, peers := range []int{20, 50, 300} {
		_, deliveries := rates(generate(t, Spec{Peers: peers, Seed: 1}))
		near(t, "deliveries a second to a peer", deliveries/float64(peers), 7, 0.05)
	}
}

func TestRateFactorAndExponent(t *testing.T) {
	posts, deliveries := rates(generate(t, Spec{}))
	tripled, _ := rates(generate(t, Spec{RateFactor: 3}))
	near(t, "tripled posts", tripled, 3*posts, 0.02)
	_, flat := rates(generate(t, Spec{Exponent: 0.5}))
	_, steep := rates(generate(t, Spec{Exponent: 1}))
	if flat > deliveries/2 || steep < deliveries*2 {
		t.Errorf("deliveries at exponents 0.5, 0.7 and 1: %.0f, %.0f, %.0f", flat, deliveries, steep)
	}
}

func TestPartitionOfHighNumbersCutsThroughChannels(t *testing.T) {
	trace := generate(t, Spec{Scenario: "stand-in", Peers: 10_000})
	sizes := channelSizes(trace)
	cutOff := channelSizes(&Trace{Peers: trace.Peers[8_000:]})
	for name, size := range sizes {
		if spread := math.Sqrt(0.16 * float64(size)); math.Abs(float64(cutOff[name])-0.2*float64(size)) > 5*spread {
			t.Errorf("%d of the %d members of %s are in the last fifth", cutOff[name], size, name)
		}
	}
}

func TestEveryScenarioIsRepeatableAndPlayable(t *testing.T) {
	slow.Test(t)
	for _, scenario := range Scenarios {
		for _, peers := range []int{1, 7, 400} {
			spec := Spec{Scenario: scenario.Name, Peers: peers, Seed: 3, Duration: 5 * time.Second}
			var text bytes.Buffer
			if err := Write(&text, generate(t, spec)); err != nil {
				t.Fatal(err)
			}
			trace, err := Read(&text)
			if err != nil {
				t.Fatalf("%+v: %v", spec, err)
			}
			if !reflect.DeepEqual(trace, generate(t, spec)) {
				t.Errorf("%+v: what was read differs from a second generation", spec)
			}
			checkAbsentPeersDoNothing(t, trace)
		}
	}
}

// queuesPosts matches the scenarios in which a crowd goes on posting while it is away.
var queuesPosts = regexp.MustCompile("^million|^commonhall|^slice|returning crowd")

func checkAbsentPeersDoNothing(t *testing.T, trace *Trace) {
	t.Helper()
	away := make([]bool, len(trace.Peers))
	for number, peer := range trace.Peers {
		away[number] = peer.Offline
	}
	for _, event := range trace.Events {
		leaves, returns := event.Op == OpOffline || event.Op == OpPause, event.Op == OpOnline || event.Op == OpResume
		queues := event.Op == OpSend && queuesPosts.MatchString(trace.Network.Name)
		if event.AtMS > trace.Network.DurationMS || event.Channel != "" && away[event.Peer] && !queues {
			t.Fatalf("%s: %+v is after the end, or by an absent peer", trace.Network.Name, event)
		}
		for _, peer := range event.Peers {
			if away[peer] != returns {
				t.Fatalf("%s: peer %d is in the wrong state for %+v", trace.Network.Name, peer, event)
			}
			away[peer] = leaves
		}
	}
	if slices.Contains(away, true) {
		t.Errorf("%s: a peer never returns", trace.Network.Name)
	}
}

func TestEveryOpUsesEveryOp(t *testing.T) {
	trace := generate(t, Spec{Scenario: "every-op"})
	used := map[Op]bool{}
	for l := range trace.lines() {
		used[l.Op] = true
	}
	if len(used) != len(grammar) {
		t.Errorf("uses only %v", used)
	}
}

func TestCommandRefusesBadFlags(t *testing.T) {
	for flags, want := range map[string]string{
		"--peers 0":                       "--peers must be above zero",
		"--peers -4":                      "peers is -4",
		"--peers 99000000":                "peers is 99000000",
		"--phones 1.5":                    "the share of phones is 1.5",
		"--bridges 2":                     "bridges is 2",
		"--scenario calm":                 `unknown scenario "calm": use one of steady, `,
		"--rate 5":                        "takes a rate factor",
		"--exponent NaN":                  "the exponent is NaN",
		"--duration 5ms":                  "the duration in seconds is 0.005",
		"--scenario saving --duration 9h": "over the limit",
	} {
		command := Command()
		command.SetArgs(strings.Fields(flags))
		command.SilenceUsage, command.SilenceErrors = true, true
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", flags, err, want)
		}
	}
}
