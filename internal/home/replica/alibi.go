package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// alibi tells a mere step of the wall clock from a resumed snapshot, in which time is missing by every other host's clock too.
// If none is missing by a cleared holder's, this seat has forgotten nothing, and its roll call can do without a silent third.
// See journal/bugs/clock-step-beside-frozen-bridge-stalls.md.
type alibi struct {
	// kept has the other holders' clocks as they have run since they answered this seat's roll call.
	kept map[identity.Key]keptClock
}

// keptClock is how far another host's wall clock is ahead of this one's monotonic clock. It follows no leap forward,
// since a resumed host may hear the others for a while before its own clock is set.
type keptClock struct{ ahead, at time.Duration }

// claim is a roll call's that began with a jump of the clocks.
type claim struct {
	// expected has what each holder's wall clock showed at the jump, if no time is missing.
	expected map[identity.Key]time.Duration
	// proven has the holders whose clocks have borne that out.
	proven map[identity.Key]bool
	// heededFrom is the tick until which the third holder is waited for anyway.
	heededFrom int
	// excused is the holder that the roll call has ended without. It is called until it knows this boot.
	excused identity.Key
}

func wallOf(e *savepb.Envelope) time.Duration { return time.Duration(e.Wall>>16) * time.Millisecond }

// begin takes an answer to a roll call, which makes up for any time that was missing before.
func (a *alibi) begin(from identity.Key, e *savepb.Envelope, elapsed time.Duration) {
	if a.kept == nil {
		a.kept = map[identity.Key]keptClock{}
	}
	a.kept[from] = keptClock{wallOf(e) - elapsed, elapsed}
}

func (a *alibi) hear(from identity.Key, e *savepb.Envelope, c *clock) {
	kept, known := a.kept[from]
	if !known {
		a.begin(from, e, c.elapsed)
		return
	}
	least := wallOf(e) - c.elapsed
	most := least + time.Duration(c.roundTrip(e)>>16)*time.Millisecond
	drifted := min(least, kept.ahead+(c.elapsed-kept.at)/driftShare)
	a.kept[from] = keptClock{min(max(kept.ahead, drifted), most), c.elapsed}
}

// claimAt takes the last reading of the monotonic clock before a jump, so that a pause counts as missing time.
func (a *alibi) claimAt(elapsed time.Duration, tick int) claim {
	c := claim{expected: map[identity.Key]time.Duration{}, proven: map[identity.Key]bool{}, heededFrom: tick + quorumTicks}
	for holder, kept := range a.kept {
		c.expected[holder] = elapsed + kept.ahead
	}
	return c
}

// weigh takes a reply to this roll call, which was thus written after the jump.
func (c *claim) weigh(from identity.Key, e *savepb.Envelope) {
	if expected, known := c.expected[from]; known && e.Cleared && wallOf(e) < expected+agreement {
		c.proven[from] = true
	}
}

// excuses reports whether the roll call can end without a seat's answer.
func (rc *rollCall) excuses(seat int) bool {
	witness := rc.peers.third(seat)
	return rc.claim.proven[rc.members.holders()[witness]] && rc.answers[witness].GetCleared() && rc.pace.ticks >= rc.claim.heededFrom
}

// unmet reports whether a seat has an excused holder that has yet to answer.
func (rc *rollCall) unmet(seat int) bool {
	return !rc.calling && rc.peers.of[seat].boot == 0 && rc.members.holders()[seat] == rc.claim.excused
}
