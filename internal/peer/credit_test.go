package peer

import (
	"testing"
	"time"
)

func TestTheWindowOpensForAFastLinkAndNotForABurst(t *testing.T) {
	const page = 140 << 10
	var now time.Duration
	c := newCredit()
	take := func(pages int, gap time.Duration) {
		for range pages {
			now += gap
			c.consumed(now, page, time.Millisecond)
		}
	}
	take(10, 100*time.Millisecond)
	if take(4, time.Microsecond); c.window != minWindow {
		t.Errorf("a burst on a slow link left a window of %d", c.window)
	}
	if take(40, 100*time.Microsecond); !c.fast() {
		t.Errorf("4 ms of a fast link left a window of %d", c.window)
	}
}
