package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

func TestFaultsBetweenBridgesDelayNobody(t *testing.T) {
	slow.Test(t)
	const near, far = 2 * time.Millisecond, 300 * time.Millisecond
	for _, c := range []struct {
		scenario  string
		roundTrip time.Duration
		seeds     []int64
	}{
		{"bridges-split", near, []int64{3, 4, 6}},
		{"follower-jammed", far, []int64{1, 2, 4}},
		{"leader-jammed", near, []int64{1, 2}},
		{"leader-jammed", far, []int64{1, 2, 4, 5, 12}},
	} {
		for _, seed := range c.seeds {
			t.Run(fmt.Sprintf("%s/%v/%d", c.scenario, c.roundTrip, seed), func(t *testing.T) {
				t.Parallel()
				report := run(t, sim.Config{
					Scenario: c.scenario, Seed: seed, Peers: 160, Shards: 2, Bridges: 4,
					RoundTrip: c.roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second,
				})
				if len(report.Violations) > 0 {
					t.Error(report)
				}
			})
		}
	}
}
