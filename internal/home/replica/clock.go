package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// agreement is how close two wall clocks must be to vouch for each other.
	agreement = time.Second
	sampleAge = 2 * time.Second
	// A step of the wall clocks is trusted once it has stood for doubtTime. Group time follows one forward
	// after a further leapShare-th of its size: 29 s for a night's sleep, and 9 hours for a year.
	doubtTime = 10 * time.Second
	leapShare = 1000
)

// clock keeps three times. The more harm a wrong one does, the more slowly it follows the wall
// clocks. Each is zero until a leader or the log has told it, and is carried on by the monotonic
// clock, so that a successor goes on from it. See journal/wrong-clocks.md.
type clock struct {
	elapsed time.Duration
	wall    chain.Stamp
	samples [netmap.Seats]sample

	// trusted is the wall time that two seats agree on. It judges grants, and can go back.
	trusted  chain.Stamp
	doubting bool
	// doubtedAt is when the wall clocks left it, and levelAt when group time was last up with it.
	doubtedAt, levelAt time.Duration

	// now is group time, which goes into IDs and so never goes back. While it is ahead of the trusted
	// time, as it has been since slowSince, it runs at half speed, so that attempts still expire.
	now, slowSince chain.Stamp
	// proposed is the last stamp that this seat put in the log.
	proposed chain.Stamp

	aging
}

// sample is another seat's wall clock, and when it was heard. By then it had gone on by up to a round trip.
type sample struct {
	wall, roundTrip chain.Stamp
	at              time.Duration
	// lead is how far this seat's clock was ahead of wall.
	lead int64
}

func span(d time.Duration) chain.Stamp {
	return chain.Stamp(d/time.Millisecond)<<16 + chain.Stamp(d%time.Millisecond)<<16/1e6
}

func (c *clock) sample(seat int, e *savepb.Envelope) {
	s := sample{wall: chain.Stamp(e.Wall), roundTrip: span(agreement), at: c.elapsed, lead: int64(c.wall) - int64(e.Wall)}
	if e.WallLead != nil {
		// The clocks' difference is in both leads, and cancels out.
		s.roundTrip = chain.Stamp(max(s.lead+*e.WallLead, 0))
	}
	c.samples[seat] = s
}

// tell gives an envelope this seat's times.
func (c *clock) tell(seat int, e *savepb.Envelope) {
	e.Wall, e.Stamp, e.Trusted = uint64(c.wall), uint64(c.now), uint64(c.trusted)
	if s := c.samples[seat]; s.wall != 0 {
		e.WallLead = proto.Int64(s.lead)
	}
}

func agree(a, b chain.Stamp) bool { return max(a, b)-min(a, b) <= span(agreement) }

// passed takes in what the log says.
func (c *clock) passed(progress *savepb.Progress) {
	c.now = max(c.now, chain.Stamp(progress.Stamp))
	if !c.dating {
		c.slowSince = chain.Stamp(progress.SlowSince)
	}
	c.aging.passed(progress)
}

// told takes in the leader's times. The leader has done the doubting, and this seat may have slept.
func (c *clock) told(e *savepb.Envelope) {
	if c.now = chain.Stamp(e.Stamp); e.Trusted != 0 {
		c.trusted, c.doubting = chain.Stamp(e.Trusted), false
	}
}

// consider takes a wall time that two seats vouch for.
func (c *clock) consider(wall chain.Stamp) {
	switch {
	case c.trusted == 0 || agree(wall, c.trusted) || c.doubting && c.elapsed-c.doubtedAt >= doubtTime:
		c.trusted, c.doubting = wall, false
	case !c.doubting:
		c.doubting, c.doubtedAt = true, c.elapsed
	}
}

func (c *clock) advance(elapsed time.Duration, wall chain.Stamp, leading bool) {
	step := span(elapsed) - span(c.elapsed)
	c.elapsed, c.wall = elapsed, wall
	for _, t := range [...]*chain.Stamp{&c.trusted, &c.now, &c.aged} {
		if *t != 0 {
			*t += step
		}
	}
	if leading {
		c.followWalls(step)
	} else {
		c.levelAt, c.dating = elapsed, false
		if c.slowSince != 0 {
			// Retention counts on that speed, also while the shard has no leader.
			c.now -= step / 2
		}
	}
	c.restrainAge(step)
}

func (c *clock) followWalls(step chain.Stamp) {
	// Nothing says how long a group that has just started was down.
	starting := c.trusted == 0
	agreed, ok := c.agreed()
	if ok {
		c.consider(agreed)
	} else {
		agreed = c.trusted
	}
	if c.trusted == 0 {
		c.slowSince = 0
		return
	}
	c.steer(min(agreed, c.trusted), step, starting)
}

// steer moves group time, which has just gone on by step, towards a goal.
func (c *clock) steer(goal, step chain.Stamp, starting bool) {
	switch {
	case goal < c.now:
		c.now, c.levelAt = max(goal, c.now-step/2), c.elapsed
	case starting || agree(c.now, goal) || span(c.elapsed-c.levelAt) >= (goal-c.now)/leapShare:
		c.now, c.levelAt = goal, c.elapsed
	}
	if c.now <= c.trusted+span(agreement) {
		c.slowSince = 0
	} else if c.slowSince == 0 {
		c.slowSince = c.now
	}
}

// agreed returns the middle of the seats' wall clocks, and whether two of them vouch for it. A seat that
// trusts no time yet takes it however far apart they are, since any other time would be further off.
func (c *clock) agreed() (chain.Stamp, bool) {
	walls := append(make([]chain.Stamp, 0, netmap.Seats), c.wall)
	for _, s := range c.samples {
		if age := c.elapsed - s.at; s.wall != 0 && (age <= sampleAge || c.trusted == 0) {
			wall := s.wall + span(age)
			if agree(wall, c.wall) {
				// As much of the difference as the network can explain is no difference.
				wall = min(max(c.wall, wall), wall+s.roundTrip)
			}
			walls = append(walls, wall)
		}
	}
	slices.Sort(walls)
	switch {
	case len(walls) == netmap.Seats:
		return walls[1], c.trusted == 0 || agree(walls[0], walls[1]) || agree(walls[1], walls[2])
	case len(walls) == 2 && agree(walls[0], walls[1]):
		// The time so far stands in for the third.
		return min(max(c.trusted, walls[0]), walls[1]), true
	}
	return walls[0], c.now == 0
}
