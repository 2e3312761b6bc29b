package sim_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

// A handshake takes these bridges a tenth of a second, so no fixed pace would suit them (K27).
func TestACrowdDelaysNobodyOnSmallBridges(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, seed := range []int64{1, 3, 5, 9, 10} {
		report := run(t, sim.Config{
			Scenario: "crowded-door", Seed: seed, Peers: 160, Shards: 2, Bridges: 4,
			RoundTrip: 2 * time.Millisecond, Warmup: 15 * time.Second, Duration: 40 * time.Second,
		})
		if len(report.Violations) > 0 {
			t.Error(report)
		}
	}
}
