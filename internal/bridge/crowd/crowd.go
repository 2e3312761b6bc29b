// Package crowd admits catch-ups to a bridge. Those that do not fit are each told a different
// time to return, so that a storm arrives at the pace at which it can be served. It does no IO.
package crowd

import "time"

const (
	// Places is how many large reads a bridge serves at once.
	Places = 1024
	// turnTime is how long a read keeps its place while others wait. It resumes from its cursor,
	// so a day-long download starves nobody.
	turnTime = 10 * time.Second

	// minStay is about the least for a full gate, which has over a million messages to send.
	minStay = 3 * time.Second
	maxHint = 30 * time.Second
)

// Gate counts the reads in progress. The zero value is ready.
type Gate struct {
	inside int
	// stay is the running mean of how long a read takes.
	stay time.Duration
	// freeAt is when a place was last free.
	freeAt time.Duration
	// booked is the latest time that a refused read has been told.
	booked time.Duration
}

// Enter admits a read, or returns how long it should wait.
func (g *Gate) Enter(now time.Duration) (wait time.Duration, admitted bool) {
	if g.inside < Places {
		g.inside, g.freeAt = g.inside+1, now
		return 0, true
	}
	return g.book(now), false
}

// book gives out the next time at which a place should come free.
func (g *Gate) book(now time.Duration) time.Duration {
	// Reads that came together end together, so until then the mean knows nothing of them.
	stay := max(g.stay, minStay, min(4*(now-g.freeAt), turnTime))
	g.booked = min(max(g.booked, now+stay/2)+stay/Places, now+maxHint)
	return g.booked - now
}

// Leave ends a read that was admitted at the given time.
func (g *Gate) Leave(now, entered time.Duration) {
	g.inside--
	g.stay += (min(now-entered, turnTime) - g.stay) / 16
}

// Yield reports whether a read should give up its place, and if so how long it should wait.
func (g *Gate) Yield(now, entered time.Duration) (wait time.Duration, yield bool) {
	if now-entered < turnTime || g.booked < now || g.inside < Places*7/8 {
		return 0, false
	}
	return g.book(now), true
}

// Inside returns the number of reads in progress.
func (g *Gate) Inside() int { return g.inside }
