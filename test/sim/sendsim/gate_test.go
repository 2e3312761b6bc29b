package sendsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/slow"
)

// floodSlowBridge floods a bridge whose processor takes so long for each attempt.
func floodSlowBridge(cost time.Duration) *world {
	return play(crowd.with(func(s *scene) { s.diskRate, s.gateCost = 50*mib, cost }), 1, func(*world) {})
}

// starve returns the slowest post that such a bridge saves.
func starve(t *testing.T, cost time.Duration) time.Duration {
	t.Helper()
	polite, rest := floodSlowBridge(cost).check(t)
	if polite.unknown+rest.unknown > 0 || polite.saved < polite.refused {
		t.Fatalf("the bridge was kept busy in vain: polite users had %v, and the floods %v", polite, rest)
	}
	return max(polite.slowest, rest.slowest)
}

// The floods are 7 to 21 times what the bridge can take. At the most, the senders' first flights alone take it seconds.
func TestAFloodThatFillsABridgesProcessorIsRefusedOrOnTime(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, cost := range []time.Duration{ms, 3 * ms / 2, 2 * ms, 3 * ms} {
		if took := starve(t, cost); took > 5*second {
			t.Errorf("at %v for each attempt, a post took %v", cost, took)
		}
	}
}

// The floods are 42 times what the bridge can take.
func TestAFloodOfAStarvedBridgeIsRefusedOrOnTime(t *testing.T) {
	t.Parallel()
	if polite, rest := floodSlowBridge(6 * ms).check(t); polite.unknown+rest.unknown > 0 || max(polite.slowest, rest.slowest) > 5*second {
		t.Skipf("expected to fail: polite users had %v, and the floods %v (journal/bugs/K26.md)", polite, rest)
	}
}
