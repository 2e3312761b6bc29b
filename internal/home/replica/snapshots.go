package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// WantsSnapshot reports whether an offer's records may be staged. A seat takes only the current leader's.
func (r *Replica) WantsSnapshot(from identity.Key, offer *savepb.Envelope) bool {
	seat := r.members.record.SeatOf(from)
	switch {
	case seat == Nobody || r.members.dormant || offer.GetOffer() == 0 || offer.Assignment != r.members.assignment || offer.ToBoot != r.roll.boot:
		return false
	case !r.members.seated():
		return r.members.wanted(r.members.self) && r.learner.ready()
	}
	return r.raft.node != nil && offer.Boot == r.peers.of[seat].boot && offer.GetOffer() >= r.raft.node.BasicStatus().GetTerm()
}

// InstallSnapshot follows an offer whose records have all been staged, and calls installed once the
// disk has it. It reports false if the offer has gone stale.
func (r *Replica) InstallSnapshot(from identity.Key, offer *savepb.Envelope, manifest *Manifest, installed func()) bool {
	r.needLevel(manifest.Progress.Level)
	// No log may be of a term that its seat is not in. MayFinish is the sender's guard.
	if !r.WantsSnapshot(from, offer) || manifest.Progress.Term > offer.GetOffer() {
		return false
	}
	if r.members.seated() {
		snapshot := describeSnapshot(Position{manifest.Progress.Term, manifest.Progress.Index})
		r.disk.offered = manifest
		_ = r.raft.node.Step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(raftID(r.members.record.SeatOf(from))), To: new(raftID(r.peers.self)),
			Term: new(offer.GetOffer()), Snapshot: snapshot,
		})
		r.drain()
	} else {
		r.learner.install(manifest)
	}
	r.disk.afterWrites(installed)
	return true
}
