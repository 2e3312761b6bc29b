package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// WantsSnapshot reports whether an offer comes from the current leader, so that its records may be staged.
func (r *Replica) WantsSnapshot(from int, offer *savepb.Envelope) bool {
	m := r.open(from, offer)
	return m.GetType() == raftpb.MsgSnap && m.GetTerm() >= r.raft.node.BasicStatus().GetTerm()
}

// InstallSnapshot follows an offer whose records have all been staged, and calls installed once the
// disk has it. It reports false if the offer has gone stale.
func (r *Replica) InstallSnapshot(from int, offer *savepb.Envelope, manifest *savepb.Manifest, installed func()) bool {
	if !r.WantsSnapshot(from, offer) {
		return false
	}
	m := r.open(from, offer)
	if manifest.Progress.Term > m.GetTerm() {
		// This seat would have a log of a term that it is not in. MayFinish is the sender's guard.
		return false
	}
	m.Snapshot = describeSnapshot(Position{manifest.Progress.Term, manifest.Progress.Index})
	m.Snapshot.Data = savepb.Encode(manifest)
	_ = r.raft.node.Step(m)
	r.drain()
	r.disk.afterWrites(installed)
	return true
}
