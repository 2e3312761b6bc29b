package replica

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
	Late       Reason = "it is far slower than the other two"
	LinkClosed Reason = "its link closed"
	Restarted  Reason = "it restarted"
	Resigned   Reason = "it resigned"
	LaterTerm  Reason = "a later term has begun"
	RollCall   Reason = "this seat calls the roll again"
	// ClockJumped makes a seat call the roll again.
	ClockJumped Reason = "this host's clock jumped, as when it resumes from a snapshot"
	Reseated    Reason = "the seats have changed"

	NoQuorum     Reason = "it hears neither follower"
	FollowerLost Reason = "a follower restarted without entries that it had acknowledged"
	Draining     Reason = "it is draining"
	Leaving      Reason = "the map gives its seat to another bridge"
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
func (e *election) noteLoss(reason Reason) {
	e.watchLeader()
	e.endReign(reason)
}

// watchLeader notes who leads now, and the losses that Raft has decided on by itself.
func (e *election) watchLeader() {
	if e.raft.node == nil {
		return
	}
	status, known := e.raft.node.BasicStatus(), e.reign
	leader, term := seatOf(status.Lead), status.GetTerm()
	switch {
	case term != known.Term:
		e.endReign(known.Reason)
	case leader != known.leader:
		e.endReign(NoQuorum)
	default:
		return
	}
	if leader != Nobody {
		e.reign = reign{leader, Loss{term, LaterTerm}}
	}
}

func (e *election) endReign(reason Reason) {
	if term := e.reign.Term; term != 0 {
		e.out.Losses = append(e.out.Losses, Loss{term, reason})
	}
	e.reign = reign{}
}

// WaitingForRecovery is the reason while no seat holds anything, and one has set damaged data aside.
const WaitingForRecovery = WaitingForOperator + "a seat's data was damaged and the shard would begin empty, so restore a copy, or force the shard " +
	"with --empty from the bridge with the damaged-N, which recovers what it can and logs how that goes, or delete every damaged-N and restart those bridges"
