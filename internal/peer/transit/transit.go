// Package transit finds how long a link's frames wait in queues, without clocks that agree.
package transit

import "time"

// Longest is the most that a Gauge reports.
const Longest = time.Second

// Gauge compares each frame of one sender with the quickest.
type Gauge struct {
	Known bool
	// UsualMs is a frame's arrival less the time that it names. It spans two clocks, and wraps.
	UsualMs uint32
}

// Waited takes a frame that left at sentMs by its sender's clock. Clocks drift and paths change, so
// each frame has one part in forgiveness of its lateness count as usual from then on.
func (g *Gauge) Waited(now time.Duration, sentMs uint32, forgiveness int32) time.Duration {
	tookMs := uint32(now.Milliseconds()) - sentMs
	lateMs := min(max(int32(tookMs-g.UsualMs), 0), int32(Longest.Milliseconds()))
	if !g.Known {
		g.Known, lateMs = true, 0
	}
	g.UsualMs = tookMs - uint32(lateMs-(lateMs+forgiveness-1)/forgiveness)
	return time.Duration(lateMs) * time.Millisecond
}
