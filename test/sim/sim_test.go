package sim_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

var (
	firstSeed = flag.Int64("seed", 1, "the first seed")
	seeds     = flag.Int64("seeds", 1, "how many seeds each scenario runs with")
	peers     = flag.Int("peers", 160, "the number of peers")
)

func run(t *testing.T, config sim.Config) *sim.Report {
	t.Helper()
	report, err := sim.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestScenarios(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, scenario := range sim.Scenarios {
			for _, roundTrip := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond} {
				config := sim.Config{
					Scenario: scenario.Name, Seed: seed, Peers: max(*peers, scenario.LeastPeers), Shards: 2, Bridges: 4,
					RoundTrip: roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second, ExcuseForce: true,
				}
				t.Run(fmt.Sprintf("%s/%v/%d", scenario.Name, roundTrip, seed), func(t *testing.T) {
					t.Parallel()
					if report := run(t, config); len(report.Violations) > 0 || report.Saved == 0 {
						t.Errorf("%vreplay: shardline-lab simulate --scenario %s --seed %d --peers %d --shards 2 --bridges 4 --round-trip %v --warmup %v --duration %v",
							report, config.Scenario, seed, config.Peers, roundTrip, config.Warmup, config.Duration)
					}
				})
			}
		}
	}
}

func TestASeedReplays(t *testing.T) {
	slow.Test(t)
	config := sim.Config{Scenario: "chaos", Seed: 3, Peers: 100, RoundTrip: 2 * time.Millisecond, Duration: 20 * time.Second, Regions: 3}
	first, second := run(t, config), run(t, config)
	if first.Timeline() != second.Timeline() || first.String() != second.String() {
		t.Errorf("one seed gave two runs:\n%v\n%v", first, second)
	}
}
