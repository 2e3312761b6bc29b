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
	clock *clock
	raft  *consensus
	reads *reads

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

func (b *backing) unheard() bool { return b.clock.sinceStart()-b.heardAt > span(backingTime) }

func (b *backing) noteWord() {
	if b.unheard() && b.raft.leads() {
		b.earlier, b.proof = b.proof, proof{b.reads.confirm(), b.clock.sinceStart()}
	}
	b.heardAt = b.clock.sinceStart()
}

func (b *backing) unbacked() bool {
	due := b.proof
	if earlier := b.earlier; earlier.request > 0 && b.clock.sinceStart()-earlier.at <= span(proofLife) {
		due = earlier
	}
	return b.unheard() || b.reads.answered < due.request
}
