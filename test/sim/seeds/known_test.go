package seeds

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

// expectLate plays an open bug over 300 ms round trips. Only its lateness is excused.
func expectLate(t *testing.T, entry string, config sim.Config) {
	config.RoundTrip, config.Duration = 300*time.Millisecond, 40*time.Second
	// Any change of protocol reshuffles a run, so it goes on to the next seed until one is late.
	// A bug that shows in a quarter of the runs misses all of these once in a thousand changes.
	for config.Seed = 1; config.Seed <= 24; config.Seed++ {
		report := run(t, config)
		if report.Wrong > 0 || len(report.Violations) > report.Late {
			t.Fatal(report)
		} else if report.Late > 0 {
			t.Skipf("expected to fail, see journal/bugs/%s.md: with seed %d, %v", entry, config.Seed, report.Violations[0])
		}
	}
	t.Fatalf("%s is on time: make this an ordinary test, and take it off the README's known issues", entry)
}

func TestKnownFarPeersWithoutAStandbyOutliveADeafBridge(t *testing.T) {
	t.Parallel()
	expectLate(t, "K32", sim.Config{Scenario: "bridge-deaf", Peers: 900, Shards: 1, Bridges: 3, Full: true, LinkLimit: 510, Warmup: 20 * time.Second})
}

func TestKnownFarPeersOutliveTheLossOfBothTheirPaths(t *testing.T) {
	t.Parallel()
	expectLate(t, "both-paths-broken", sim.Config{Scenario: "both-paths-broken", Peers: 160, Shards: 2, Bridges: 4, Warmup: 15 * time.Second})
}

func TestKnownACrowdThatWasBrieflyAwayPostsInTime(t *testing.T) {
	t.Parallel()
	expectLate(t, "crowd-blinks", sim.Config{Scenario: "crowd-blinks", Peers: 160, Shards: 2, Bridges: 4, Warmup: 15 * time.Second})
}

// Only one run in 30 to 90 meets each of these. So one that passes after a change of protocol needs a new seed, and is not fixed.
func TestKnownShortages(t *testing.T) {
	slow.Test(t)
	const near, far = 2 * time.Millisecond, 300 * time.Millisecond
	for bug, config := range map[string]sim.Config{
		"K22": {Scenario: "full-bridge-killed", Seed: 69, Bridges: 3, RoundTrip: near},
		"K25": {Scenario: "crowded-door", Seed: 10, Bridges: 4, RoundTrip: near},
		"K27": {Scenario: "crowded-door", Seed: 8, Bridges: 4, RoundTrip: far},
		"K28": {Scenario: "starved-peers-timed", Seed: 46, Bridges: 4, RoundTrip: near},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			config.Peers, config.Shards, config.Warmup, config.Duration = 160, 2, 15*time.Second, 40*time.Second
			if report := run(t, config); report.Wrong > 0 {
				t.Error(report)
			} else if report.Late+report.Unserved > 0 {
				t.Skipf("expected to fail: %d time limits were missed, and %d sends refused or unknown (journal/bugs/%s.md)", report.Late, report.Unserved, bug)
			}
		})
	}
}
