package feed

import "time"

// Clock is the network's time as a value that never changes. It holds no moment, only its distance from the driver's time,
// so one that was taken before a pause is still right after it.
type Clock struct{ ahead, doubt time.Duration }

// Clock returns the one that the reader goes by now.
func (r *Reader) Clock() Clock { return Clock{r.clock, r.doubt} }

// Known reports whether any home had answered.
func (c Clock) Known() bool { return c.ahead != 0 }

// NetworkMs is as in Reader.
func (c Clock) NetworkMs(now time.Duration) int64 { return (now + c.ahead).Milliseconds() }

// EarliestMs is as in Reader.
func (c Clock) EarliestMs(now time.Duration) int64 { return c.NetworkMs(now - c.doubt) }

// Expects reports whether a home's date is surely no leap. Only the reader's CheckDate can judge any other.
func (c Clock) Expects(now time.Duration, dateMs int64) bool {
	return c.Known() && time.Duration(dateMs)*time.Millisecond-now <= c.ahead+leapBy
}
