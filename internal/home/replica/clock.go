package replica

import (
	"cmp"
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

	// aged is what retention goes by. It never leaps, and runs at half to twice the monotonic clock's speed.
	aged chain.Stamp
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

func agree(a, b chain.Stamp) bool { return max(a, b)-min(a, b) <= span(agreement) }

// passed takes in what the log says.
func (c *clock) passed(progress *savepb.Progress, leading bool) {
	c.now, c.aged = max(c.now, chain.Stamp(progress.Stamp)), max(c.aged, chain.Stamp(progress.Aged))
	if !leading {
		c.slowSince = chain.Stamp(progress.SlowSince)
	}
}

// prepareAging gives aged a start where the log has none. Only a seat that has run without retention
// takes that from its clocks, since at a start they may be wrong.
func (c *clock) prepareAging(progress *savepb.Progress, retention time.Duration) {
	if retention == 0 {
		c.aged = min(c.now, c.trusted)
	} else if c.aged == 0 {
		c.aged = chain.Stamp(progress.Stamp)
	}
}

// told takes in the leader's times.
func (c *clock) told(e *savepb.Envelope) {
	if c.now = chain.Stamp(e.Stamp); e.Trusted != 0 {
		c.consider(chain.Stamp(e.Trusted))
	}
}

// consider takes a wall time that two seats or the leader vouch for.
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
	if !leading {
		c.levelAt = elapsed
		return
	}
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
	if c.aged != 0 {
		c.aged = min(max(min(c.now, c.trusted), c.aged-step/2), c.aged+step)
	}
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

// date gives an entry its times.
func (c *clock) date(batch *savepb.Batch, retention time.Duration) {
	batch.Stamp = uint64(c.now)
	keep := span(retention)
	if keep == 0 {
		return
	}
	// It has no start only while the log is empty.
	c.aged = cmp.Or(c.aged, min(c.now, c.trusted))
	batch.Aged, batch.SlowSince = uint64(c.aged), uint64(c.slowSince)
	switch reached := min(c.aged, c.now, cmp.Or(c.trusted, c.now)); {
	case c.slowSince != 0 && c.now-c.slowSince >= keep/2:
		// These messages are stamped ahead of any true time. Half as much group time has passed as real.
		batch.Cutoff = uint64(c.now - keep/2)
	case keep < reached:
		batch.Cutoff = uint64(reached - keep)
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
			if agree(wall, other) {
				return wall, true
			}
		}
	}
	slices.Sort(walls)
	return walls[(len(walls)-1)/2], c.now == 0
}
