package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Pulses returns what a driver may send for a leader whose next Tick is late. They put off an
// election, and do nothing else.
func (r *Replica) Pulses() (pulses []Message) {
	for _, seat := range r.others() {
		if r.peers[seat].boot != 0 && r.Leads() {
			pulses = append(pulses, r.pulse(seat))
		}
	}
	return pulses
}

func (r *Replica) pulse(seat int) Message {
	return r.address(seat, r.peers[seat].boot, &savepb.Envelope{Kind: &savepb.Envelope_Pulse{Pulse: r.node.BasicStatus().GetTerm()}})
}

func (r *Replica) takePulse(from int, term uint64) {
	if r.node == nil {
		return
	}
	switch status := r.node.BasicStatus(); {
	case status.GetTerm() != term:
	case r.leader() == from:
		r.renewLease()
	case status.RaftState == raft.StateCandidate:
		r.prolongElection()
	}
}

// tellOfSlowVote keeps both this seat and its candidate from giving up an election that only waits for the disk.
func (r *Replica) tellOfSlowVote() {
	r.prolongElection()
	if candidate := seatOf(r.node.BasicStatus().GetVote()); candidate != Nobody && candidate != r.config.Seat {
		r.out.Messages = append(r.out.Messages, r.pulse(candidate))
	}
}

func (r *Replica) prolongElection() {
	if more := min(r.ticks, r.vote.votedAt+syncingTicks) + electionTicks - r.vote.countingUntil; more > 0 {
		r.vote.countingUntil, r.vote.quietUntil = r.vote.countingUntil+more, r.vote.quietUntil+more
	}
}
