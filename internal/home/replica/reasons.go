package replica

import "github.com/shardline/shardline/internal/home/replica/savepb"

// Loss says why a seat stopped taking another, or itself, for the leader.
type Loss struct {
	Term   uint64
	Reason Reason
}

// Reason is worded for an operator.
type Reason string

// Why a leader goes, as a follower or the leader itself sees it.
const (
	Silent     Reason = "it has been silent"
	Late       Reason = "its links are seconds slower than the one between the other two"
	LinkClosed Reason = "its link closed"
	Restarted  Reason = "it restarted"
	Resigned   Reason = "it resigned"
	LaterTerm  Reason = "a later term has begun"
	RollCall   Reason = "this seat calls the roll again"
	Reseated   Reason = "the map gives a seat to another bridge"

	NoQuorum     Reason = "it hears neither follower"
	FollowerLost Reason = "a follower restarted without entries that it had acknowledged"
	Draining     Reason = "it is draining"
	LowDisk      Reason = "its disk is nearly full"
	SlowWrite    Reason = "its writes are slow"
	SlowApply    Reason = "it is slow to apply its log"
	InDoubt      Reason = "its data is in doubt"
	HandedBack   Reason = "the first seat is fit to lead"
)

// reign is a leadership that this seat knows of. Its Reason is the one to give if a later term ends it.
type reign struct {
	leader int
	Loss
}

// noteLoss reports that this seat is about to end the leadership that it knows of, if there is one.
func (r *Replica) noteLoss(reason Reason) {
	r.watchLeader()
	r.endReign(reason)
}

// watchLeader notes who leads now, and the losses that Raft has decided on by itself.
func (r *Replica) watchLeader() {
	if r.node == nil {
		return
	}
	status, known := r.node.BasicStatus(), r.vote.reign
	leader, term := seatOf(status.Lead), status.GetTerm()
	switch {
	case term != known.Term:
		r.endReign(known.Reason)
	case leader != known.leader:
		r.endReign(NoQuorum)
	default:
		return
	}
	if leader != Nobody {
		r.vote.reign = reign{leader, Loss{term, LaterTerm}}
	}
}

func (r *Replica) endReign(reason Reason) {
	if term := r.vote.reign.Term; term != 0 {
		r.out.Losses = append(r.out.Losses, Loss{term, reason})
	}
	r.vote.reign = reign{}
}

func (r *Replica) whyHandOver() Reason {
	switch {
	case r.vote.draining:
		return Draining
	case r.doubt != "":
		return InDoubt
	case r.space != savepb.Space_SPACE_AMPLE:
		return LowDisk
	case r.applyTakes(slowLeaderTicks) && !r.writeTakes(slowLeaderTicks):
		return SlowApply
	case r.clock.elapsed < r.vote.slowUntil:
		return SlowWrite
	}
	return HandedBack
}
