package replica

import "github.com/shardline/shardline/internal/proto/chain"

// backingTime is quorumTicks by a clock that also runs while the seat is paused, asleep or starved.
const backingTime = quorumTicks * TickInterval

// backing keeps a leader that may have been replaced from logging sends. No follower would take them,
// but a force could, from this disk, when their user has long been revoked and erased.
type backing struct {
	heardAt chain.Stamp
	// proof is the confirmation that is due after a silence, since the word that ends one may have waited all through it.
	proof uint64
}

func (c *clock) sinceStart() chain.Stamp { return span(c.elapsed) + c.slept }

func (r *Replica) unheard() bool { return r.clock.sinceStart()-r.backing.heardAt > span(backingTime) }

func (r *Replica) noteWord() {
	if r.unheard() && r.Leads() {
		r.backing.proof = r.Confirm()
	}
	r.backing.heardAt = r.clock.sinceStart()
}

func (r *Replica) unbacked() bool { return r.unheard() || r.reads.answered < r.backing.proof }
