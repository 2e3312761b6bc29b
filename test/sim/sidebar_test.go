package sim_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

var allSidebars = flag.Bool("all-sidebars", false, "play every scenario with sidebars")

func TestSidebars(t *testing.T) {
	slow.Test(t)
	usual := []string{"calm", "bridge-killed", "bridge-frozen", "bridge-cut-from-some", "bridge-slow-disk", "epoch-forced", "paths-broken", "storm", "chaos"}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, scenario := range sim.Scenarios {
			if !*allSidebars && !slices.Contains(usual, scenario.Name) {
				continue
			}
			for _, roundTrip := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s/%v/%d", scenario.Name, roundTrip, seed), func(t *testing.T) {
					t.Parallel()
					report := run(t, sim.Config{
						Scenario: scenario.Name, Seed: seed, Peers: max(*peers, scenario.LeastPeers), Shards: 2, Bridges: 4,
						RoundTrip: roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second, ExcuseForce: true, Sidebar: 10,
					})
					if t.Log("the slowest count took", report.SlowestCount); len(report.Violations) > 0 || report.SlowestCount == 0 {
						t.Error(report)
					}
				})
			}
		}
	}
}
