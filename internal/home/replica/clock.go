package replica

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// A step of the wall clocks is trusted once it has stood for doubtTime. Group time follows one forward
	// after a further leapShare-th of its size: 29 s for a night's pause, and 9 hours for a year.
	doubtTime = 10 * time.Second
	leapShare = 1000
	// startWait is how long a group that starts gives time servers to settle a dispute among its clocks.
	startWait = 30 * time.Second
)

// clock keeps three times. The more harm a wrong one does, the more slowly it follows the wall
// clocks. Each is zero until a leader or the log has told it, and is carried on by the monotonic
// clock, so that a successor goes on from it. See journal/wrong-clocks.md.
type clock struct {
	elapsed time.Duration
	wall    chain.Stamp
	samples [netmap.Seats]sample
	drifts  [netmap.Seats]drift
	leading bool
	// slept is how long this host has slept in all, and missed how much of that the times have yet to make up.
	slept, missed chain.Stamp
	wokeAt        time.Duration
	// running is set once group time has made up the outage before this process, of which only the wall clocks can tell.
	running bool
	// kept is the time by a seat that ran through that outage, or zero. It is taken only until this seat has one for it to echo.
	kept chain.Stamp

	// trusted is the wall time that two seats agree on. It judges grants, and can go back.
	trusted  chain.Stamp
	doubting bool
	// seconded is a time that two wall clocks have reached, when this seat last led.
	seconded chain.Stamp
	// doubtedAt is when the wall clocks left it, and levelAt when group time was last up with it.
	doubtedAt, levelAt time.Duration

	// now is group time, which goes into IDs and so never goes back. While it is ahead of the trusted
	// time, as it has been since slowSince, it runs at half speed, so that attempts still expire.
	now, slowSince chain.Stamp
	// proposed is the last stamp that this seat put in the log.
	proposed chain.Stamp

	stalls Stalls
	// stallsThrough is the index through which a leader has last told of them.
	stallsThrough uint64

	aging
	outsideClocks
	pauses
}

func span(d time.Duration) chain.Stamp {
	return chain.Stamp(d/time.Millisecond)<<16 + chain.Stamp(d%time.Millisecond)<<16/1e6
}

// tell gives an envelope this seat's times.
func (c *clock) tell(seat int, e *savepb.Envelope) {
	e.Wall, e.Stamp, e.Trusted = uint64(c.wall), uint64(c.now), uint64(c.trusted)
	e.AwakeMs, e.TimeTied = uint64(c.awake.Milliseconds()), c.unexplained
	if c.aging.tell(e); c.disputed() {
		e.Stamp = 0
	}
	if c.leading {
		c.stalls.tell(e, c.now)
	}
	if s := c.samples[seat]; s.wall != 0 {
		e.WallLead = proto.Int64(s.lead)
	}
}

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
	c.aging.told(e)
	c.stalls.told(e.Stalls)
	c.stallsThrough = cmp.Or(e.Applied, c.stallsThrough)
	stamp, trusted := cmp.Or(chain.Stamp(e.Stamp), c.now), chain.Stamp(e.Trusted)
	if trusted == 0 {
		c.now = stamp
		return
	}
	c.forgetMissed(c.missedUntil(trusted))
	// The envelope may have waited out a pause of this process. What its delay explains is no step back.
	delay := min(max(c.trusted, trusted)-trusted, c.roundTrip(e))
	c.trusted, c.doubting, c.running = trusted+delay, false, c.running || e.Stamp != 0
	c.now = max(stamp, min(stamp+delay, c.now, c.trusted))
	c.unexplained, c.tied, c.proven = e.TimeTied, e.TimeTied, 0
}

// wake takes in a sleep of this host. It moves no time by itself, since it is measured by one hardware clock.
func (c *clock) wake(slept chain.Stamp) {
	if slept > c.slept {
		if c.running {
			c.missed += slept - c.slept
		}
		c.slept, c.wokeAt, c.samples = slept, c.elapsed, [netmap.Seats]sample{}
	}
}

// missedUntil returns how much of the way from the trusted time to another is explained by sleep.
func (c *clock) missedUntil(wall chain.Stamp) chain.Stamp {
	return min(c.missed, max(wall, c.trusted)-c.trusted)
}

func (c *clock) woken() bool { return c.missed > span(agreement) }

// disputed is true while a leader waits out startWait, and on its followers.
func (c *clock) disputed() bool { return !c.running && c.trusted != 0 }

// unsure reports whether a leader must date nothing yet. The first envelopes after a sleep may be from before it.
func (c *clock) unsure() bool {
	return c.disputed() || c.mayHavePaused() || c.woken() && c.elapsed-c.wokeAt < sampleAge
}

// consider takes a wall time that two seats vouch for.
func (c *clock) consider(wall chain.Stamp) {
	switch {
	case !c.running || agree(wall, c.trusted) || c.doubting && c.elapsed-c.doubtedAt >= doubtTime:
		c.trusted, c.doubting = wall, false
	case !c.doubting:
		c.doubting, c.doubtedAt = true, c.elapsed
	}
}

func (c *clock) advance(elapsed time.Duration, wall chain.Stamp, leading bool) {
	passed := elapsed - c.elapsed
	if passed < agreement {
		c.awake += passed
	}
	step := span(elapsed) - span(c.elapsed+c.holdBack(passed))
	c.elapsed, c.wall, c.leading = elapsed, wall, leading
	for _, t := range [...]*chain.Stamp{&c.trusted, &c.now, &c.aged, &c.kept} {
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
	walls := c.walls()
	agreed, ok := c.agreed(walls)
	agreed, ok = c.overrule(walls, agreed, ok)
	if ok {
		c.seconded = agreed
		c.makeUp(c.missedUntil(agreed))
		if c.consider(agreed); c.split && agreed > c.trusted {
			c.outvotedUntil = c.elapsed + sampleAge
		}
	} else {
		c.makeUp(c.proven)
		agreed, c.seconded = c.trusted, walls[0]
		c.unexplained = c.unexplained || c.driftsApart()
	}
	c.reviewTie(ok, len(walls))
	if c.trusted == 0 || c.awaitsOutsiders() || !c.running && c.awaitsSlowest(walls[0]) {
		c.slowSince = 0
		return
	}
	c.steer(min(agreed, c.trusted), step)
	c.running = true
}

// awaitsSlowest holds back the first leap of group time, which can never be undone, while one clock says that the
// outage was much shorter. A clock that is behind the log is wrong for certain.
func (c *clock) awaitsSlowest(slowest chain.Stamp) bool {
	if agree(c.kept, c.trusted) {
		// The group's time is there already, so this is no leap.
		return false
	}
	return slowest+span(agreement) >= c.now && c.trusted > slowest+span(startWait) && c.elapsed-c.levelAt < startWait
}

// steer moves group time, which has just gone on by step, towards a goal.
func (c *clock) steer(goal, step chain.Stamp) {
	switch {
	case goal < c.now:
		c.now, c.levelAt = max(goal, c.now-step/2), c.elapsed
	case !c.running || agree(c.now, goal) || span(c.elapsed-c.levelAt) >= (goal-c.now)/leapShare:
		if c.running && !agree(c.now, goal) {
			c.stalls.noteLeap(c.now, goal)
		}
		c.now, c.levelAt = goal, c.elapsed
	}
	if c.now <= c.trusted+span(agreement) {
		c.slowSince = 0
	} else if c.slowSince == 0 {
		c.slowSince = c.now
	}
}
