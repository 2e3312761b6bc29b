package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// consensus is Raft, in terms of seats.
type consensus struct {
	peers *peers

	// node is nil until the roll call has been answered.
	node *raft.RawNode
}

func raftID(seat int) uint64 { return uint64(seat + 1) }

func seatOf(id uint64) int { return int(id) - 1 }

func (c *consensus) leader() int {
	if c.node == nil {
		return Nobody
	}
	return seatOf(c.node.BasicStatus().Lead)
}

func (c *consensus) leads() bool { return c.leader() == c.peers.self }

func (c *consensus) committed() uint64 { return c.node.BasicStatus().GetCommit() }

func (c *consensus) eachFollower(visit func(seat int, progress tracker.Progress)) {
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if seatOf(id) != c.peers.self {
			visit(seatOf(id), progress)
		}
	})
}

func (c *consensus) probes(to int) (probes bool) {
	c.eachFollower(func(seat int, progress tracker.Progress) {
		probes = probes || seat == to && progress.State == tracker.StateProbe
	})
	return probes
}

// forgetProgress has a leader know nothing of a seat's log. Raft starts afresh only with a voter that is added.
func (c *consensus) forgetProgress(seat int) {
	if !c.leads() {
		return
	}
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		c.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(raftID(seat))})
	}
}
