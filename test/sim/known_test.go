package sim_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/sim"
)

// These are expected to fail: each is an open bug of journal/bugs. Only their lateness is excused.
func TestKnownLateness(t *testing.T) {
	const near, far = 2 * time.Millisecond, 300 * time.Millisecond
	for _, known := range []struct {
		bug, scenario string
		roundTrip     time.Duration
		// Any change of protocol reshuffles a run, so a bug that only some runs meet has several.
		seeds []int64
		// collapses is set if the run ends before its readers have caught up.
		collapses bool
	}{
		{"K27", "crowded-door", near, []int64{1}, true},
		{"K29", "mixed", far, []int64{19, 20, 39}, false},
		{"K32", "epoch-forced", far, []int64{1}, false},
	} {
		t.Run(known.bug, func(t *testing.T) {
			t.Parallel()
			late := false
			for _, seed := range known.seeds {
				report := run(t, sim.Config{
					Scenario: known.scenario, Seed: seed, Peers: 160, Shards: 2, Bridges: 4,
					RoundTrip: known.roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second,
				})
				if late = late || report.Late > 0; report.Wrong > 0 || !known.collapses && len(report.Violations) > report.Late {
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
