package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A virtual machine that was paused with its clocks has one sign of that: the other seats' clocks leap ahead. But they may
// really have leapt. A third clock settles that, or else the other seat's word that it ran through the missing time.

// WaitingForClocks is Status.Waiting on a leader that has neither. Its seat stays cleared.
const WaitingForClocks = "the two seats' clocks to agree, or a third bridge to tell the time"

// pauses is the part of a clock that deals with such a leap.
type pauses struct {
	// awake adds up this process's steps of time that are too short to be leaps.
	awake time.Duration
	// proven is the part of the missed time through which another seat was awake.
	proven chain.Stamp
	// unexplained is set from any other leap until two clocks agree with the shard's times. Every seat is told, since any may lead next.
	// tied is set while a leader waits for that.
	unexplained, tied bool
}

// noticePause counts it as a sleep if both of another seat's clocks have leapt ahead.
func (c *clock) noticePause(last sample, e *savepb.Envelope) {
	c.unexplained = c.unexplained || e.TimeTied
	expected, wall, theirs := last.wall+span(c.elapsed-last.at), chain.Stamp(e.Wall), chain.Stamp(e.Trusted)
	if !c.running || last.wall == 0 || wall <= expected {
		return
	}
	leapt := !agree(wall, expected)
	if theirs > c.trusted+span(agreement/2) {
		// Its trusted time is no measure of the pause, since a leader's first envelopes can set that back.
		if missed := min(c.missed+wall-expected, max(theirs, wall)-c.trusted); missed > c.missed {
			ranAlone := max(awakeOf(e)-last.awake-(c.elapsed-last.at), 0)
			c.missed, c.wokeAt, c.proven = missed, c.elapsed, c.proven+min(missed-c.missed, span(ranAlone))
			c.unexplained = c.unexplained || !agree(c.missed, c.proven)
			leapt = leapt || c.woken()
		}
	}
	if reached := c.trusted + c.proven; !c.unexplained && c.elapsed-c.wokeAt < sampleAge && theirs > reached && agree(theirs, reached) {
		// Envelopes that have waited out the pause each show too little of it to be noticed.
		c.proven = theirs - c.trusted
		c.missed = max(c.missed, c.proven)
	}
	if leapt {
		// A seat that has restarted has only its wall clock, or a time that it has just had from this one.
		restarted := theirs == 0 || awakeOf(e) < last.awake
		c.unexplained = c.unexplained || restarted && wall > c.trusted+span(agreement)
		c.awaitFreshOutsiders()
	}
}

func awakeOf(e *savepb.Envelope) time.Duration { return time.Duration(e.AwakeMs) * time.Millisecond }

// makeUp moves the times on by a part of what they have missed.
func (c *clock) makeUp(part chain.Stamp) {
	c.leap(part)
	c.forgetMissed(part)
}

func (c *clock) leap(by chain.Stamp) {
	before := c.now
	c.trusted += by
	if c.now = max(c.now, min(c.now+by, c.trusted)); c.now > before+span(follow.CommitReach) {
		c.stalls.noteLate(apply.Gap{After: before, Until: c.now})
	}
}

func (c *clock) forgetMissed(part chain.Stamp) {
	c.missed, c.proven = c.missed-part, c.proven-min(c.proven, part)
}

// reviewTie takes whether two clocks vouch for a time, which the shard's times may have yet to follow. Three seats begin no tie.
func (c *clock) reviewTie(vouched bool, seats int) {
	followed := !c.doubting && c.now+span(agreement) >= c.trusted
	if vouched && c.running && followed || seats == netmap.Seats && !c.tied {
		c.unexplained = false
	}
	if c.tied = c.unexplained; c.elapsed-c.wokeAt >= sampleAge {
		// Whatever is left was not missing after all.
		c.proven = 0
	}
}
