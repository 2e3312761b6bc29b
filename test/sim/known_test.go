package sim_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

// These are expected to fail: each is an open bug of journal/bugs. Only their lateness is excused.
func TestKnownLateness(t *testing.T) {
	const far = 300 * time.Millisecond
	for _, known := range []struct {
		bug, scenario string
		roundTrip     time.Duration
		bridges       int
		// Any change of protocol reshuffles a run, so a bug that only some runs meet has several.
		seeds []int64
	}{
		{"K29", "mixed", far, 4, []int64{19, 20, 39}},
		{"K32", "epoch-forced", far, 4, []int64{1}},
		{"K33", "bridges-split", far, 4, []int64{3, 4, 6}},
	} {
		t.Run(known.bug, func(t *testing.T) {
			t.Parallel()
			late := false
			for _, seed := range known.seeds {
				config := sim.Config{
					Scenario: known.scenario, Seed: seed, Peers: 160, Shards: 2, Bridges: known.bridges,
					RoundTrip: known.roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second,
				}
				report := run(t, config)
				if late = late || report.Late > 0; report.Wrong > 0 || len(report.Violations) > report.Late {
					t.Error(report)
				}
			}
			if !late {
				t.Fatalf("%s is on time: make this an ordinary test, and take it off the README's known issues", known.bug)
			}
			t.Skipf("expected to fail: %s is still late", known.bug)
		})
	}
}

// Most peers return at once, at target load, and nothing wrong may be saved or delivered.
func TestCrowds(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	crowd := func(peers int, roundTrip time.Duration) *sim.Report {
		report := run(t, sim.Config{
			Scenario: "crowded-door", Seed: 1, Peers: peers, Shards: 2, Bridges: 4,
			RoundTrip: roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second,
		})
		if report.Wrong > 0 {
			t.Fatal(report)
		}
		return report
	}
	small, far, large := crowd(160, 2*time.Millisecond), crowd(600, 300*time.Millisecond), crowd(600, 2*time.Millisecond)
	t.Run("K25", func(t *testing.T) {
		if small.Unserved+far.Unserved+large.Unserved > 0 {
			t.Errorf("%d, %d and %d sends of peers in touch were refused or ended unknown", small.Unserved, far.Unserved, large.Unserved)
		}
	})
	t.Run("K34", func(t *testing.T) {
		// The promise is "within seconds".
		const limit = 10 * time.Second
		slowest := time.Duration(large.Between(large.Warmup, 2*time.Minute).CatchUp.Max) * time.Microsecond
		if slowest == 0 {
			t.Fatal("nobody caught up\n", large)
		} else if slowest > limit {
			t.Errorf("a catch-up took %v", slowest)
		}
	})
}
