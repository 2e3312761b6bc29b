package bans

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Recovery decides when a bridge that has started is in step: when it has every ban that was confirmed before.
type Recovery struct {
	self string
	// fetched are the bridges whose bans it has had in full. Of those, recalled had kept theirs over their
	// last start, vouching had that or had made up for the loss, and whole were in step.
	fetched, recalled, vouching, whole access.Bridges
	seatings                           map[string]access.Seatings
}

// NewRecovery takes whether the bridge has read all its own bans from a disk.
func NewRecovery(self string, recalled bool) *Recovery {
	return &Recovery{
		self: self, fetched: access.Bridges{self: true}, recalled: access.Bridges{self: recalled}, vouching: access.Bridges{self: recalled},
		whole: access.Bridges{}, seatings: map[string]access.Seatings{},
	}
}

// Describe adds to an answer how far the bridge's word counts.
func (r *Recovery) Describe(answer *wire.BanAnswer) {
	answer.Blank, answer.Recalled = !r.vouching[r.self], r.recalled[r.self]
}

// Fetched takes the first and the last answer of an exchange that has brought all of another bridge's bans.
func (r *Recovery) Fetched(other string, first, last *wire.BanAnswer) {
	r.fetched[other], r.recalled[other] = true, last.Recalled
	r.vouching[other] = r.vouching[other] || !first.Blank && !last.Blank
	r.whole[other] = r.whole[other] || !first.Starting && !last.Starting
	r.seatings[other] = last.Seatings
}

// Vouched reports whether a bridge that had all its bans has given them.
func (r *Recovery) Vouched(other string) bool { return r.vouching[other] }

func (r *Recovery) holders(m *netmap.Map, own access.Seatings) access.Seatings {
	for _, theirs := range r.seatings {
		own = own.With(theirs)
	}
	return own.OrMap(m)
}

// HeardFromMost counts a bridge that has lost its own bans only if every holder of a seat has answered.
func (r *Recovery) HeardFromMost(m *netmap.Map, own access.Seatings) bool {
	return r.vouching.Most(m) || r.HeardFromAll(m, own)
}

// HeardFromAll reports whether every holder of a seat has answered.
func (r *Recovery) HeardFromAll(m *netmap.Map, own access.Seatings) bool {
	return r.fetched.All(r.holders(m, own))
}

// Review takes the shards in which the bridge's seat is cleared, and reports whether it is now in step.
func (r *Recovery) Review(m *netmap.Map, own access.Seatings, cleared []uint32) (inStep bool) {
	holders := r.holders(m, own)
	// A seat is cleared only once it has heard from all other holders, and so after their bans.
	hasConfirmed := slices.ContainsFunc(holders.Certain(m), r.whole.Quorum) ||
		slices.ContainsFunc(cleared, func(shard uint32) bool { return r.fetched.Quorum(holders[shard]) })
	if !hasConfirmed {
		return false
	}
	// Its fellows may have missed an unconfirmed ban that it has lost. But a new or forced shard may have nobody else to hear from.
	if slices.ContainsFunc(m.ShardsOf(r.self), func(shard uint32) bool { return r.mayBeNew(m.Shards[shard], holders[shard]) }) {
		r.vouching[r.self] = true
	}
	inStep = r.HeardFromMost(m, own)
	r.vouching[r.self] = r.vouching[r.self] || inStep
	return inStep
}

// mayBeNew wants a force, or the word of another holder that it began without bans too.
func (r *Recovery) mayBeNew(shard netmap.Shard, seating *wire.Seating) bool {
	alsoBlank := slices.ContainsFunc(seating.Holders, func(other string) bool { return other != r.self && r.fetched[other] && !r.recalled[other] })
	return !shard.Begun() && (shard.Epoch > 0 || alsoBlank)
}
