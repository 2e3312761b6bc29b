package seeds

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/sim"
)

// This is expected to fail. Only the lateness is excused.
func TestKnownFarPeersWithoutAStandbyOutliveADeafBridge(t *testing.T) {
	t.Parallel()
	// Any change of protocol reshuffles a run, so it goes on to the next seed until one is late.
	for seed := int64(1); seed <= 6; seed++ {
		report := run(t, sim.Config{
			Scenario: "bridge-deaf", Seed: seed, Peers: 900, Shards: 1, Bridges: 3, Full: true, LinkLimit: 510,
			RoundTrip: 300 * time.Millisecond, Warmup: 20 * time.Second, Duration: 40 * time.Second,
		})
		if report.Wrong > 0 || len(report.Violations) > report.Late {
			t.Fatal(report)
		} else if report.Late > 0 {
			t.Skipf("expected to fail, see journal/bugs/K32.md: with seed %d, %v", seed, report.Violations[0])
		}
	}
	t.Fatal("it is on time: make this an ordinary test, and take it out of journal/bugs/K32.md and the promises' exceptions")
}
