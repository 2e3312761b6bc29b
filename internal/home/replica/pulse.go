package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Pulses returns what a driver may send for a leader whose next Tick is late. They put off an
// election, and do nothing else.
func (r *Replica) Pulses() []Message { return r.sender.pulses() }

func (s *sender) pulses() (pulses []Message) {
	for _, seat := range s.peers.others() {
		if s.peers.of[seat].boot != 0 && s.raft.leads() && !s.members.vacating(seat) {
			pulses = append(pulses, s.pulse(seat))
		}
	}
	return pulses
}

func (s *sender) pulse(seat int) Message {
	return s.address(s.members.holders()[seat], s.peers.of[seat].boot, &savepb.Envelope{Kind: &savepb.Envelope_Pulse{Pulse: s.raft.node.BasicStatus().GetTerm()}})
}

func (e *election) takePulse(from int, term uint64) {
	if e.raft.node == nil {
		return
	}
	switch status := e.raft.node.BasicStatus(); {
	case status.GetTerm() != term:
	case e.raft.leader() == from:
		e.renewLease()
	case status.RaftState == raft.StateCandidate:
		e.prolongElection()
	}
}

// tellOfSlowVote keeps both this seat and its candidate from giving up an election that only waits for the disk.
func (e *election) tellOfSlowVote() {
	e.prolongElection()
	if candidate := seatOf(e.raft.node.BasicStatus().GetVote()); candidate != Nobody && e.peers.of[candidate].boot != 0 {
		e.out.Messages = append(e.out.Messages, e.sender.pulse(candidate))
	}
}

func (e *election) prolongElection() {
	if more := min(e.pace.ticks, e.votedAt+syncingTicks) + electionTicks - e.countingUntil; more > 0 {
		e.countingUntil, e.quietUntil = e.countingUntil+more, e.quietUntil+more
	}
}
