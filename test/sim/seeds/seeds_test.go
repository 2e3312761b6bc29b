// Package seeds replays chosen runs of the simulator: those that once broke a promise, and full shards.
// It is apart from the scenarios' tests because go test limits each package's time.
package seeds

import (
	"flag"
	"fmt"
	"log"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim"
)

func TestMain(m *testing.M) {
	// Package sim's tests already take every core, beside others that hold real time to limits.
	if err := flag.Set("test.parallel", "2"); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func run(t *testing.T, config sim.Config) *sim.Report {
	t.Helper()
	report, err := sim.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// In these runs relays with subtrees take deeper parents as a cut heals.
func TestTreesStayShallowThroughACut(t *testing.T) {
	slow.Test(t)
	runFar(t, "mesh-split", 12000, 1200)
	runFar(t, "partition", 12037, 1200)
}

// In these runs a sender's hedge reaches its bridge just before that hears of the new leader.
func TestAFarSenderFindsTheNewLeaderInTime(t *testing.T) {
	slow.Test(t)
	runFar(t, "bridge-power-cut", 30087, 1200)
	runFar(t, "bridge-frozen", 30039, 1200)
}

func TestFarPeersLeaveADeafBridgeInTime(t *testing.T) {
	slow.Test(t)
	runFar(t, "bridge-deaf", 40019, 300)
	runFar(t, "bridge-deaf", 40022, 300)
}

// A queue outlasts its cause in only some runs, so one seed shows little.
func TestASharedLinkRecoversFromAFailover(t *testing.T) {
	slow.Test(t)
	for seed := int64(1); seed <= 8; seed++ {
		runSeed(t, "congested-bridge-frozen", seed, 300, 2*time.Millisecond)
	}
}

func TestTheMachineThatIsStarvedKeepsItsOwnPeersOnTime(t *testing.T) {
	slow.Test(t)
	for _, seed := range []int64{1, 3} {
		runSeed(t, "starved-peers-timed", seed, 160, 2*time.Millisecond)
	}
}

func TestBridgesThatAreNearlyFullOutliveTheLossOfOne(t *testing.T) {
	slow.Test(t)
	for _, seed := range []int64{9, 10, 25, 27} {
		for _, scenario := range []string{"full-bridges", "full-bridge-killed"} {
			t.Run(fmt.Sprint(scenario, "/", seed), func(t *testing.T) {
				t.Parallel()
				report := run(t, sim.Config{
					Scenario: scenario, Seed: seed, Peers: 160, Shards: 2, Bridges: 3,
					RoundTrip: 2 * time.Millisecond, Warmup: 15 * time.Second, Duration: 40 * time.Second,
				})
				if len(report.Violations) > 0 {
					t.Error(report)
				}
			})
		}
	}
}

// In these runs an election's backlog meets the dials of a failover in one queue.
func TestAFarSharedLinkCarriesAnElectionsBacklogInTime(t *testing.T) {
	slow.Test(t)
	for _, seed := range []int64{59, 79, 114} {
		runFar(t, "congested-bridge-frozen", seed, 300)
	}
}

func runFull(t *testing.T, scenario string) *sim.Report {
	t.Helper()
	report := run(t, sim.Config{
		Scenario: scenario, Seed: 2, Peers: 600, Shards: 2, Bridges: 4, Full: true,
		RoundTrip: 2 * time.Millisecond, Warmup: 15 * time.Second, Duration: time.Minute,
	})
	if len(report.Violations) > 0 {
		t.Error(report)
	}
	return report
}

// In a shard this small they all arrive in one instant, so each seat hands out the whole 5% of slack.
func TestMembersWhosePlacesAreTakenMoveOn(t *testing.T) {
	slow.Test(t)
	if report := runFull(t, "places-taken"); int(report.ShardPeers.Max) > report.ShardCap*115/100 {
		t.Error(report)
	}
}

func TestAFaultDisplacesNoMemberOfAFullShard(t *testing.T) {
	slow.Test(t)
	for _, scenario := range []string{"partition", "bridge-killed", "bridge-frozen", "bridge-cut-from-peers", "churn"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			if report := runFull(t, scenario); report.Between(0, 2*time.Minute).Displaced > 0 {
				t.Error(report)
			}
		})
	}
}

// With every shard full, the default limits too leave room for only seven standbys in ten.
func TestAKillDisplacesNoMemberThatHasNoStandby(t *testing.T) {
	slow.Test(t)
	report := run(t, sim.Config{
		Scenario: "bridge-killed", Seed: 2, Peers: 900, Shards: 1, Bridges: 3, Full: true, LinkLimit: 510,
		RoundTrip: 2 * time.Millisecond, Warmup: 15 * time.Second, Duration: time.Minute,
	})
	if len(report.Violations) > 0 || report.Between(0, 2*time.Minute).Displaced > 0 {
		t.Error(report)
	}
}

func runFar(t *testing.T, scenario string, seed int64, peers int) {
	runSeed(t, scenario, seed, peers, 300*time.Millisecond)
}

func runSeed(t *testing.T, scenario string, seed int64, peers int, roundTrip time.Duration) {
	t.Run(fmt.Sprint(scenario, "/", seed), func(t *testing.T) {
		t.Parallel()
		report := run(t, sim.Config{
			Scenario: scenario, Seed: seed, Peers: peers, Shards: 2, Bridges: 4,
			RoundTrip: roundTrip, Warmup: 15 * time.Second, Duration: 40 * time.Second,
		})
		if len(report.Violations) > 0 {
			t.Error(report)
		}
	})
}

func TestPeersWithoutAStandbyOutliveASilentBridge(t *testing.T) {
	slow.Test(t)
	for scenario, roundTrips := range map[string][]int{
		"bridge-frozen": {2, 300}, "bridge-replaced": {2, 300}, "bridge-cut-from-bridges": {2}, "bridge-deaf-to-peers": {2},
	} {
		for _, ms := range roundTrips {
			t.Run(fmt.Sprint(scenario, "/", ms), func(t *testing.T) {
				t.Parallel()
				report := run(t, sim.Config{
					Scenario: scenario, Seed: 2, Peers: 900, Shards: 1, Bridges: 3, Full: true, LinkLimit: 510,
					RoundTrip: time.Duration(ms) * time.Millisecond, Warmup: 20 * time.Second, Duration: 40 * time.Second,
				})
				if len(report.Violations) > 0 {
					t.Error(report)
				}
			})
		}
	}
}
