package roster

import (
	"math/bits"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A busy channel ticks: it is in every round, even with nothing new. Its members then see for themselves
// that a parent or a bridge has failed, so beats leave its head out, and those with nothing to say are rare.

// A channel begins to tick when busyTicks of the last 16 had a post that waited, and stops below half of that.
const busyTicks = 10

// heartbeat is a topic's record of its rounds.
type heartbeat struct {
	// posted has a bit for each of the last ticks up to postedIn, set if it had a post.
	posted   uint16
	postedIn time.Duration
	// busy is whether beats say that it ticks. The rounds go on until owedUntil, by when all have heard otherwise.
	busy      bool
	owedUntil time.Duration
	// lastRound is its last dated seal, on an empty run.
	lastRound *wire.Run
}

// noteTick takes the round at a time, and whether a post waits for it.
func (r *Roster) noteTick(t *topic, at time.Duration, posted bool) {
	tick := at / r.netmap.Limits.Tick()
	if tick > t.postedIn {
		t.posted, t.postedIn = t.posted<<(tick-t.postedIn), tick
	}
	if posted {
		t.posted |= 1
	}
	count := bits.OnesCount16(t.posted)
	if t.busy = t.members >= meshMembers && (count >= busyTicks || t.busy && count >= busyTicks/2); t.busy {
		t.owedUntil = at + wire.BeatEvery + maxSlack
	}
}

// keepTicking books a ticking topic for the next round.
func (r *Roster) keepTicking(now time.Duration, t *topic) {
	if r.noteTick(t, now, false); now < t.owedUntil {
		t.sealAt = r.roundAt(now, t)
		r.unsealed.Put(t, t)
		r.sealAt = min(r.sealAt, t.sealAt)
	}
}

// maySkip reports whether a beat says nothing that its peer must hear yet.
func (peer *member) maySkip(beat *wire.Beat) bool {
	return peer.rare && beat.Rare && len(beat.Heads) == 0 && len(beat.Ticking) == peer.ticking
}
