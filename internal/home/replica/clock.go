package replica

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// agreement is how close two wall clocks must be to vouch for each other.
	agreement = time.Second
	sampleAge = 2 * time.Second
)

// clock keeps group time. A leader follows wall time that two seats agree on, and otherwise its
// monotonic clock. Other seats carry the leader's time forward, so that a successor goes on from it.
type clock struct {
	elapsed time.Duration
	wall    chain.Stamp
	// now is zero until a leader or the log has told it.
	now     chain.Stamp
	samples [netmap.Seats]sample
	// proposed is the last stamp that this seat put in the log.
	proposed chain.Stamp
}

// sample is another seat's wall clock, and when it was heard.
type sample struct {
	wall chain.Stamp
	at   time.Duration
}

func span(d time.Duration) chain.Stamp {
	return chain.Stamp(d/time.Millisecond)<<16 + chain.Stamp(d%time.Millisecond)<<16/1e6
}

func (c *clock) sample(seat int, wall chain.Stamp) { c.samples[seat] = sample{wall, c.elapsed} }

// passed takes in a stamp from the log.
func (c *clock) passed(stamp chain.Stamp) { c.now = max(c.now, stamp) }

func (c *clock) advance(elapsed time.Duration, wall chain.Stamp, leading bool) {
	step := span(elapsed) - span(c.elapsed)
	c.elapsed, c.wall = elapsed, wall
	if leading {
		if agreed, ok := c.agreed(); ok {
			// When the clocks have stepped back, half speed lets them catch up while attempts still expire.
			c.now = max(agreed, c.now+step/2)
			return
		}
	}
	if c.now != 0 {
		c.now += step
	}
}

// agreed returns a wall time that two seats hold, this seat's if it can. A group that has no time
// yet takes the middle of the three.
func (c *clock) agreed() (chain.Stamp, bool) {
	walls := append(make([]chain.Stamp, 0, netmap.Seats), c.wall)
	for _, s := range c.samples {
		if age := c.elapsed - s.at; s.wall != 0 && (age <= sampleAge || c.now == 0) {
			walls = append(walls, s.wall+span(age))
		}
	}
	for i, wall := range walls {
		for _, other := range walls[i+1:] {
			if max(wall, other)-min(wall, other) <= span(agreement) {
				return wall, true
			}
		}
	}
	slices.Sort(walls)
	return walls[(len(walls)-1)/2], c.now == 0
}
