package link

import (
	"testing"
	"time"
)

func TestTCPsBackOffIsCappedAboveTheRoundTripForAsLongAsThatIsLong(t *testing.T) {
	const ms = time.Millisecond
	var b backOff
	for _, c := range []struct {
		roundTrip, limit time.Duration
		changed          bool
	}{{0, time.Second, false}, {499 * ms, time.Second, false}, {1100 * ms, 3 * time.Second, true}, {1200 * ms, 3 * time.Second, false}, {time.Minute, mostBackOffCap, true}, {20 * ms, time.Second, true}} {
		if limit, changed := b.follow(c.roundTrip); limit != c.limit || changed != c.changed {
			t.Errorf("%+v: got %v, %v", c, limit, changed)
		}
	}
}
