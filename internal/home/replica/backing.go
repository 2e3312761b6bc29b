package replica

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// backingTime is quorumTicks by a clock that also runs while the seat is paused, asleep or starved.
const backingTime = quorumTicks * TickInterval

// proofLife is the time that a revocation may take.
const proofLife = 2 * time.Second

// backing keeps a leader that may have been replaced from logging sends. No follower would take them,
// but a force could, from this disk, when their user has long been revoked and erased.
type backing struct {
	heardAt chain.Stamp
	// A proof is due after each silence, since the word that ends one may have waited all through it.
	// The one before serves while it is young, or a leader that keeps stalling would always be one short.
	proof, earlier proof
}

// proof is a confirmation, and when it was asked for.
type proof struct {
	request uint64
	at      chain.Stamp
}

func (c *clock) sinceStart() chain.Stamp { return span(c.elapsed) + c.slept }

func (r *Replica) unheard() bool { return r.clock.sinceStart()-r.backing.heardAt > span(backingTime) }

func (r *Replica) noteWord() {
	if r.unheard() && r.Leads() {
		r.backing.earlier, r.backing.proof = r.backing.proof, proof{r.Confirm(), r.clock.sinceStart()}
	}
	r.backing.heardAt = r.clock.sinceStart()
}

func (r *Replica) unbacked() bool {
	due := r.backing.proof
	if earlier := r.backing.earlier; earlier.request > 0 && r.clock.sinceStart()-earlier.at <= span(proofLife) {
		due = earlier
	}
	return r.unheard() || r.reads.answered < due.request
}
