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

// At 14 and 21 times, the senders' first flights alone take seconds. Only the lateness is excused.
func TestKnownTheFirstFlightsOfAFloodAreRefusedOrOnTime(t *testing.T) {
	t.Parallel()
	for cost, known := range map[time.Duration]time.Duration{2 * ms: 5500 * ms, 3 * ms: 10 * second} {
		t.Run(cost.String(), func(t *testing.T) {
			took := starve(t, cost)
			if took > known {
				t.Fatalf("a post took %v, which is later than is known", took)
			}
			expectLate(t, "K26", took, 5*second)
		})
	}
}
