package sendsim

import (
	"testing"
	"time"
)

// expectLate ends the test of an open bug of journal/bugs.
func expectLate(t *testing.T, bug string, took, limit time.Duration) {
	t.Helper()
	if took <= limit {
		t.Fatalf("%s took only %v: make this an ordinary test, and take it off the README's known issues", bug, took)
	}
	t.Skipf("expected to fail: %s took %v, which is over %v", bug, took, limit)
}

func TestKnownAFloodThatFillsABridgesProcessorIsRefusedOrOnTime(t *testing.T) {
	t.Parallel()
	starved := crowd.with(func(s *scene) { s.diskRate, s.gateCost = 50*mib, 2*time.Millisecond })
	polite, rest := play(starved, 1, func(*world) {}).check(t)
	expectLate(t, "K26", max(polite.slowest, rest.slowest), 5*second)
}
