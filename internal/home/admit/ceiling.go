package admit

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

const (
	adjustEvery = 100 * time.Millisecond
	// quietTime without a refusal is longer than the hints, so nobody is waiting to come back.
	quietTime = 4 * time.Second
	// A queue that waits under idleDelay shows disks with time to spare.
	idleDelay = 50 * time.Millisecond
	// roomTime bounds the room made for trailing seats after one overload. Otherwise a seat that kept
	// falling behind would hold the ceiling down for ever.
	roomTime = 20 * time.Second
)

// ceiling is the most load that one user or channel may have. It falls while the shard is
// strained, so that the heaviest are refused first, and rises out of reach afterwards.
type ceiling struct {
	load float64
	// heaviest is the most that anyone has lately had, and safe a third of that when the strain began.
	heaviest, safe float64

	adjustedAt, strainedAt, refusedAt time.Duration
	// roomUntil is 0 until a seat has trailed since the last overload.
	roomUntil time.Duration
}

func newCeiling() ceiling {
	return ceiling{load: math.Inf(1), strainedAt: -time.Minute}
}

// inherit goes on from an earlier leader's ceiling, so that an election does not let a flood in afresh.
func (c *ceiling) inherit(now time.Duration, bequest float32) {
	if *c = newCeiling(); bequest > 0 {
		load := float64(bequest)
		c.load, c.heaviest, c.safe = load, load, load
		c.adjustedAt, c.strainedAt = now, now
	}
}

// bequest is 0 while the ceiling is out of reach.
func (c *ceiling) bequest() float32 {
	if !c.inForce() {
		return 0
	}
	return float32(c.load)
}

func (c *ceiling) inForce() bool { return !math.IsInf(c.load, 1) }

// stands reports whether a queue has formed. A short one that waits may be behind a stall, which is no
// reason to refuse unless the shard is overloaded already. Then it must stay short enough to outlast an election.
func (c *ceiling) stands(strain Strain) bool {
	return strain.queues(1) || c.inForce() && strain.Delay > strain.Quickest+queueDelay
}

func (c *ceiling) adjust(now time.Duration, strain Strain) {
	passed, calm := now-c.adjustedAt, now-c.strainedAt
	if passed < adjustEvery {
		return
	}
	slow := strain.Delay > strainedDelay && strain.Bytes >= ordinaryBytes
	overloaded := slow || c.stands(strain) || strain.Backlog > replica.HeavyBacklog || strain.Bytes > maxQueueBytes/2
	if overloaded {
		c.roomUntil = 0
	}
	switch {
	case overloaded || strain.Trailing && c.makesRoom(now):
		if calm > quietTime {
			c.safe = c.heaviest / 3
		}
		c.load, c.strainedAt = max(min(c.load, c.heaviest)*0.9, lightLoad), now
	case now-max(c.refusedAt, c.strainedAt) > quietTime:
		c.load = math.Inf(1)
	case c.load < c.safe:
		c.load = min(c.load*math.Exp(passed.Seconds()), c.safe)
	case strain.Delay < strain.Quickest+idleDelay && !strain.Backlogged:
		c.load *= math.Exp(passed.Seconds() * 0.7)
	default:
		// Strain shows only seconds after its cause, so a quick rise would overshoot.
		c.load *= math.Exp(passed.Seconds() * (0.05 + calm.Minutes()/2))
	}
	c.adjustedAt, c.heaviest = now, c.heaviest*math.Exp(-passed.Seconds())
}

// makesRoom is for a trailing seat, which an overloaded shard would leave no room to catch up.
func (c *ceiling) makesRoom(now time.Duration) bool {
	if c.roomUntil == 0 {
		c.roomUntil = now + roomTime
	}
	return c.inForce() && now < c.roomUntil
}

// bindsUser lets a user who has been quiet post at any size.
func (c *ceiling) bindsUser(user, post float64, strain Strain) bool {
	most := c.load
	if c.stands(strain) {
		most = min(most, ordinaryLoad)
	}
	return user >= 1 && user+post > most
}

// bindsChannel lets a user go on in a channel that others have filled, if that user is light, or
// far lighter than the busiest there, in the last second or over a longer time.
func (c *ceiling) bindsChannel(user, channel *account) bool {
	most := max(c.load, ordinaryLoad)
	if user.load < channel.modest(lightLoad) {
		most *= 2
	} else if user.allowance.ample() && !channel.allowance.ample() {
		// This may be a burst or a flood of small posts, so it leaves room for those who are surely light.
		most *= 1.5
	}
	return channel.load > most
}
