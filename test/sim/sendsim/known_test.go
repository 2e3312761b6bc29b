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
	expectLate(t, "K26", max(starve(t, 2*ms), starve(t, 3*ms)), 5*second)
}
