package peer

import "time"

const (
	// firstWindow holds a screenful of each of twenty channels, so that they take one round trip.
	firstWindow = 1280 << 10
	minWindow   = 192 << 10
	maxWindow   = 8 << 20
	// queueTime is how long pages may wait in the network, and so how long live messages wait behind them.
	queueTime = 30 * time.Millisecond
)

// credit sizes a read's window to what the path carries in a round trip, plus a little. A larger
// one would fill the bottleneck's queue; a smaller one would leave the link idle.
type credit struct {
	window int
	// granted is what the bridge may send, or has sent and the reader has not yet taken.
	granted int
	// taken is the bytes taken since the present sample began.
	taken int
	since time.Duration
	// flowing is set by the first page. The wait for that says nothing about the link.
	flowing bool
	// topped is whether any credit has been sent. A short read needs none.
	topped bool
}

func newCredit() credit { return credit{window: firstWindow, granted: firstWindow} }

// consumed notes a page and returns the credit to send, if any is due.
func (c *credit) consumed(now time.Duration, bytes int, rtt time.Duration) int {
	if !c.flowing {
		c.flowing, c.since = true, now
	}
	c.granted -= bytes
	c.taken += bytes
	span := rtt + rtt/4 + queueTime
	// A sample ends early if the window is plainly too small. A burst of pages that had been waiting
	// for the reader is too little to show that.
	outgrown := c.window < maxWindow && c.taken >= 2*max(c.window, firstWindow)
	if elapsed := now - c.since; elapsed >= 2*span || outgrown && elapsed > 0 {
		c.window = min(max(int(float64(c.taken)*span.Seconds()/elapsed.Seconds()), c.window/2, minWindow), maxWindow)
		c.taken, c.since = 0, now
	}
	due := c.window - c.granted
	if due < c.window/16 || !c.topped && c.granted > firstWindow/2 {
		return 0
	}
	c.granted, c.topped = c.granted+due, true
	return due
}

// fast reports whether the window has grown large, as on a link of a gigabit or more.
func (c *credit) fast() bool { return c.window > maxWindow/2 }
