package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Two seats' clocks can part by steps that are each too small for a leap. So a leader compares its monotonic clock with each
// follower's. A single step is a short pause of the one that fell behind. A steady drift does not show whose clock is wrong,
// so the leader's times go at the slower speed, and two seats alone wait once their wall clocks differ. See journal/clock-drift.md.

const (
	// A gain of over leastPauseGain begins a pause, if it follows pauseCalm without another.
	leastPauseGain = 10 * time.Millisecond
	pauseCalm      = time.Second
	// pauseTail is how long the envelopes take to show all of a pause, since some have waited it out.
	pauseTail = 5 * TickInterval / 2
	// leastWallStep is how far a seat's two clocks must part between two envelopes, to show that only one has moved.
	leastWallStep = 100 * time.Millisecond
	// Sound clocks drift by less than one part in driftShare, which is forgiven.
	driftShare = 1000
)

// drift compares another seat's monotonic clock with this one's.
type drift struct {
	// The other's lead lies between least and most. lastLeast is what the last envelope alone has shown.
	least, most, lastLeast time.Duration
	calmFrom, pauseUntil   time.Duration
	// gained is what the other has lately gained by steady drift. owed is what it has lost, and this leader has yet to hold back.
	gained, owed time.Duration
}

// gain takes the bounds that an envelope gives to the other's lead, and returns by how much that must have changed.
func (d *drift) gain(least, most time.Duration) (gain time.Duration) {
	// One envelope can be newer than this seat's reading of its clock, so it takes two to show a gain.
	least, d.lastLeast = min(least, d.lastLeast), least
	switch {
	case least > d.most:
		gain = least - d.most
		d.least, d.most = least, least
	case most < d.least:
		gain = most - d.least
		d.least, d.most = most, most
	default:
		d.least, d.most = max(d.least, least), min(d.most, most)
	}
	return gain
}

func (d *drift) isPause(gain, now time.Duration) bool {
	if gain.Abs() > leastPauseGain {
		if now-d.calmFrom >= pauseCalm {
			d.pauseUntil = now + pauseTail
		}
		d.calmFrom = now
	}
	return now < d.pauseUntil
}

func (d *drift) add(gain, passed time.Duration) {
	forgiven := within(d.gained, passed/driftShare)
	d.gained, d.owed = within(d.gained-forgiven+gain, agreement), within(d.owed-gain, agreement)
}

func within(d, bound time.Duration) time.Duration { return min(max(d, -bound), bound) }

func duration(s chain.Stamp) time.Duration { return time.Duration(s>>6) * time.Millisecond >> 10 }

// compareSpeed takes a seat's envelope, which is in its sample by now, and the sample before that.
func (c *clock) compareSpeed(seat int, last sample, e *savepb.Envelope) {
	d, now := &c.drifts[seat], c.samples[seat]
	least := now.awake - c.elapsed
	// The envelope has only whole milliseconds.
	most := least + duration(now.roundTrip) + time.Millisecond
	// A wall clock that is set, or a process that is held up, moves only one of that seat's clocks.
	together := (time.Duration(now.wall.UnixMilli()-last.wall.UnixMilli())*time.Millisecond - (now.awake - last.awake)).Abs() < leastWallStep
	longPause := c.wokeAt != 0 && c.elapsed-c.wokeAt < sampleAge
	if !c.leading || !c.running || e.AwakeMs == 0 || last.wall == 0 || !together || longPause {
		d.least, d.most, d.lastLeast = least, most, least
		return
	}
	if last.at == c.elapsed {
		return
	}
	switch gain := d.gain(least, most); {
	case !d.isPause(gain, c.elapsed):
		d.add(gain, c.elapsed-last.at)
		c.moveOutsiders(gain, func(wall chain.Stamp) bool { return distance(wall, now.wall) < distance(wall, c.wall) })
	case gain > 0 && c.partner() == seat && !c.tied:
		c.moveOutsiders(gain, func(chain.Stamp) bool { return true })
		c.leap(min(span(gain), max(now.wall, c.trusted)-c.trusted))
	}
}

// moveOutsiders carries some of the other bridges' clocks on by a follower's, since they have stood still or raced with this one.
func (c *clock) moveOutsiders(gain time.Duration, moves func(wall chain.Stamp) bool) {
	for key, s := range c.outsiders {
		if gain != 0 && moves(s.wall+span(c.elapsed-s.at)) {
			s.at -= gain
			c.outsiders[key] = s
		}
	}
}

func (c *clock) hears(seat int) bool {
	return c.samples[seat].wall != 0 && c.elapsed-c.samples[seat].at <= sampleAge
}

// partner returns the only other seat in touch, or Nobody.
func (c *clock) partner() int {
	partner := Nobody
	for seat := range netmap.Seats {
		if c.hears(seat) && partner != Nobody {
			return Nobody
		} else if c.hears(seat) {
			partner = seat
		}
	}
	return partner
}

// holdBack returns the part of a step of this seat's clock that no seat in touch has seen pass.
func (c *clock) holdBack(step time.Duration) time.Duration {
	heard := false
	for seat := range c.drifts {
		if c.hears(seat) {
			step, heard = min(step, max(c.drifts[seat].owed, 0)), true
		}
	}
	if !heard {
		return 0
	}
	for seat := range c.drifts {
		c.drifts[seat].owed = within(c.drifts[seat].owed-step, agreement)
	}
	return step
}

// driftsApart reports whether drift has been widening the difference from the only other wall clock. One that narrows it is a correction.
func (c *clock) driftsApart() bool {
	seat := c.partner()
	return seat != Nobody && c.drifts[seat].gained.Abs() > agreement/2 && c.drifts[seat].gained > 0 == (c.samples[seat].lead < 0)
}
