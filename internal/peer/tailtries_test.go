package peer

import (
	"testing"
	"time"
)

func TestATailReturnsToItsPrimaryAndEverLaterWhileThatFails(t *testing.T) {
	var tries tailTries
	now := time.Minute
	detour := func() time.Duration {
		tries.Failed(false)
		tries.Failed(false)
		began := now
		for ; tries.preferStandby(now) && now < began+time.Hour; now += tailPause {
			tries.progressed()
		}
		return now - began
	}
	for _, seconds := range []time.Duration{1, 2, 4, 8, 16, 16} {
		if got := detour(); got != seconds*time.Second {
			t.Fatalf("it stayed with the standby for %v, and not %d s", got, seconds)
		}
	}
	if tries.progressed(); detour() != time.Second {
		t.Error("the primary's answer is not counted in its favour")
	}
}
