package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// health is how fit this seat is to lead.
type health struct {
	members *membership
	clock   *clock
	pace    *pace
	disk    *disk
	peers   *peers
	roll    *rollCall

	space savepb.Space
	// doubt is as in Doubt.
	doubt     string
	draining  bool
	slowUntil time.Duration
}

// Drain makes the seat hand the lead over, and take it again only if no other can.
func (r *Replica) Drain() {
	r.health.draining = true
	if r.Leads() {
		r.vote.handOver()
	}
}

// Doubt says what the seat's applied state must wait for before it counts, or "" if nothing. Until then the
// seat logs and votes, but answers nothing, and leads only if no other can, without taking proposals.
func (r *Replica) Doubt(waiting string) { r.health.doubt = waiting }

func (h *health) fitness() savepb.Fitness {
	switch {
	case !h.roll.cleared || h.doubt != "" || h.draining || h.members.leaving(h.members.self) || h.space == savepb.Space_SPACE_EXHAUSTED:
		return savepb.Fitness_FITNESS_UNFIT
	case h.clock.elapsed < h.slowUntil || h.space != savepb.Space_SPACE_AMPLE:
		return savepb.Fitness_FITNESS_RELUCTANT
	}
	return savepb.Fitness_FITNESS_WILLING
}

func (h *health) recovered() bool {
	return h.fitness() == savepb.Fitness_FITNESS_RELUCTANT && h.space == savepb.Space_SPACE_AMPLE &&
		h.clock.elapsed >= h.slowUntil-reluctantTime+recoveredTime
}

// Ail makes the seat reluctant to lead, as a slow write does, while its state is being mended.
func (r *Replica) Ail() { r.health.slowUntil = r.clock.elapsed + reluctantTime }

func (h *health) whyHandOver() Reason {
	switch {
	case h.draining:
		return Draining
	case h.members.leaving(h.members.self):
		return Leaving
	case h.doubt != "":
		return InDoubt
	case h.space != savepb.Space_SPACE_AMPLE:
		return LowDisk
	case h.disk.applyTakes(slowLeaderTicks) && !h.disk.writeTakes(slowLeaderTicks):
		return SlowApply
	case h.clock.elapsed < h.slowUntil:
		return SlowWrite
	}
	return HandedBack
}

// SetSpace reports how full this seat's disk is.
func (r *Replica) SetSpace(space savepb.Space) {
	if r.health.space = space; r.Leads() {
		r.vote.handOver()
	}
}

// Full reports whether a shortage of disk leaves fewer than two seats with room. A leader that is short by itself goes on
// until it has handed over. A deletion is the cure for a flood, and has room for as long as a seat takes entries.
func (r *Replica) Full(forDeletion bool) bool {
	if forDeletion {
		return r.health.full(savepb.Space_SPACE_EXHAUSTED)
	}
	return r.health.full(savepb.Space_SPACE_LOW)
}

func (h *health) full(from savepb.Space) bool {
	short, roomy := h.space >= from, 0
	if !short {
		roomy++
	}
	for _, seat := range h.peers.others() {
		switch {
		case h.peers.of[seat].last.GetSpace() >= from:
			short = true
		case h.peers.helpsToCommit(seat):
			roomy++
		}
	}
	return short && roomy < 2
}
