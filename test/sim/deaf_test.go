package sim_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

// In these seeds no routine ping falls soon after the fault.
func TestAFarSenderLeavesABridgeThatDoesNotHearIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, seed := range []int64{3, 14} {
		report := run(t, sim.Config{
			Scenario: "bridge-deaf-to-peers", Seed: seed, Peers: 160, Shards: 2, Bridges: 4,
			RoundTrip: 300 * time.Millisecond, Warmup: 15 * time.Second, Duration: 40 * time.Second,
		})
		if len(report.Violations) > 0 {
			t.Error(report)
		}
	}
}
