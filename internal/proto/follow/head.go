package follow

import (
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Fit is how a run lies against a head.
type Fit int

// The ways that a run can lie.
const (
	// Old adds nothing.
	Old Fit = iota
	// Next continues the chain, perhaps after some records that are already held.
	Next
	// Gap begins beyond the head, or no head is known.
	Gap
	// Fork covers the head with another hash.
	Fork
)

// Head is the newest known place in a channel. The zero value knows none.
type Head struct {
	Known bool
	Seq   uint64
	Hash  chain.Hash
}

// HeadOf returns the place at a run's end.
func HeadOf(run chain.Run) Head { return Head{Known: true, Seq: run.Through(), Hash: run.Hash()} }

// Fit places a run.
func (h Head) Fit(run chain.Run) Fit {
	switch {
	case !h.Known || run.After() > h.Seq:
		return Gap
	case run.Through() >= h.Seq && run.HashAt(h.Seq) != h.Hash:
		return Fork
	case run.Through() <= h.Seq:
		return Old
	}
	return Next
}

// Want asks for what follows the head, or for a head if none is known.
func (h Head) Want(channel string, eager bool) *wire.Want {
	want := &wire.Want{Channel: channel, Eager: eager}
	if h.Known {
		want.After, want.Hash = &h.Seq, h.Hash.Short()
	}
	return want
}
