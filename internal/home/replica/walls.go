package replica

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// agreement is how close two wall clocks must be to vouch for each other.
	agreement = time.Second
	sampleAge = 2 * time.Second
)

// sample is another seat's wall clock, and when it was heard. By then it had gone on by up to a round trip.
type sample struct {
	wall, roundTrip chain.Stamp
	at              time.Duration
	// lead is how far this seat's clock was ahead of wall.
	lead  int64
	awake time.Duration
}

func (c *clock) sample(seat int, e *savepb.Envelope) {
	last := c.samples[seat]
	c.noticePause(last, e)
	c.samples[seat] = sample{wall: chain.Stamp(e.Wall), roundTrip: c.roundTrip(e), at: c.elapsed, lead: c.leadOver(e), awake: awakeOf(e)}
	c.compareSpeed(seat, last, e)
	if c.trusted == 0 {
		c.kept = max(c.kept, chain.Stamp(min(e.Stamp, e.Trusted)))
	}
}

func (c *clock) leadOver(e *savepb.Envelope) int64 { return int64(c.wall) - int64(e.Wall) }

// roundTrip is the longest that an envelope can have been on its way.
func (c *clock) roundTrip(e *savepb.Envelope) chain.Stamp {
	if e.WallLead == nil {
		return span(agreement)
	}
	// The clocks' difference is in both leads, and cancels out.
	return chain.Stamp(max(c.leadOver(e)+*e.WallLead, 0))
}

func (c *clock) longestRoundTrip() (longest chain.Stamp) {
	for _, s := range c.samples {
		longest = max(longest, s.roundTrip)
	}
	return longest
}

func distance(a, b chain.Stamp) chain.Stamp { return max(a, b) - min(a, b) }

func agree(a, b chain.Stamp) bool { return distance(a, b) <= span(agreement) }

// walls returns the wall clocks of this seat and those in touch, slowest first.
func (c *clock) walls() []chain.Stamp {
	walls := append(make([]chain.Stamp, 0, netmap.Seats), c.wall)
	for _, s := range c.samples {
		if age := c.elapsed - s.at; s.wall != 0 && (age <= sampleAge || !c.running) {
			wall := s.wall + span(age)
			if agree(wall, c.wall) {
				// As much of the difference as the network can explain is no difference.
				wall = min(max(c.wall, wall), wall+s.roundTrip)
			}
			walls = append(walls, wall)
		}
	}
	slices.Sort(walls)
	return walls
}

// agreed returns the middle of the wall clocks, and whether two of them vouch for it. After an outage or
// a sleep it is taken however far apart they are, since the time so far would be further off.
func (c *clock) agreed(walls []chain.Stamp) (chain.Stamp, bool) {
	switch {
	case len(walls) == netmap.Seats:
		return walls[1], !c.running || c.woken() || agree(walls[0], walls[1]) || agree(walls[1], walls[2])
	case len(walls) == 2 && agree(walls[0], walls[1]):
		// The time so far stands in for the third.
		return min(max(c.trusted+c.proven, walls[0]), walls[1]), true
	case len(walls) == 2 && !c.running && c.kept != 0:
		// One holder starts beside a vacant seat, and the other knows the time so far.
		return min(max(c.kept, walls[0]), walls[1]), true
	case len(walls) == 2 && !c.running:
		// Two holders start beside a vacant seat. The slower clock does less harm, unless it is far behind the log, and so wrong.
		if walls[0]+c.longestRoundTrip()+span(startWait) < c.now {
			return walls[1], true
		}
		return walls[0], true
	}
	return walls[0], c.now == 0
}
