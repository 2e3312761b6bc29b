package phone

import (
	"slices"
	"time"
)

// sdk/js/src/connection/throttle.ts gives the reason for each of these.
const (
	leastHold, longestHold       = time.Second, 5 * time.Second
	throttlingFailures           = 13
	failureMemory, successMemory = 4 * time.Minute, 2 * time.Minute
)

// throttle gives a dial longer once so many have failed that Chromium would hold it back. The TypeScript client does
// that wherever it runs.
type throttle struct {
	// failures and successes hold when each is forgotten.
	failures, successes []time.Duration
	// held are the dials since the last welcome that a browser might be holding back.
	held []*link
	// scattered is set if the last of those failed by itself, and late.
	scattered bool
}

func (t *throttle) dialled(l *link, waiting int) {
	forgotten := func(at time.Duration) bool { return l.dialledAt >= at }
	t.failures, t.successes = slices.DeleteFunc(t.failures, forgotten), slices.DeleteFunc(t.successes, forgotten)
	if waiting+len(t.failures)/(len(t.successes)+1) >= throttlingFailures {
		t.held = append(t.held, l)
	}
}

func (t *throttle) leftBy(l *link) time.Duration {
	if slices.Contains(t.held, l) {
		return l.dialledAt + longestHold
	}
	return l.dialledAt
}

func (t *throttle) succeeded(now time.Duration) {
	t.successes, t.held, t.scattered = append(t.successes, now+successMemory), nil, false
}

func (t *throttle) failed(l *link, now time.Duration, aside bool) {
	t.failures = append(t.failures, now+failureMemory)
	if !aside {
		t.scattered = slices.Contains(t.held, l) && now-l.dialledAt >= leastHold && now <= t.leftBy(l)+dialTime
	}
}
