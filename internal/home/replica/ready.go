package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// drain turns all that Raft has ready into output.
func (r *Replica) drain() {
	for r.raft.node != nil && r.raft.node.HasReady() {
		ready := r.raft.node.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.members.pending = nil
		}
		r.members.noteEntries(ready.Entries)
		r.reads.note(ready.ReadStates)
		r.vote.watchLeader()
		if ready.SoftState != nil {
			r.vote.leaderChanged()
			r.reads.noteLead()
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.store(m)
			case raft.LocalApplyThread:
				r.disk.handed = m.Entries[len(m.Entries)-1].GetIndex()
				r.out.Applies = append(r.out.Applies, Apply{Epoch: r.disk.hard.Epoch, Entries: m.Entries, Scarce: r.evidence.scarce()})
				r.disk.applying = append(r.disk.applying, r.responder(m.Responses))
			default:
				r.sender.sendRaft(m)
			}
		}
	}
}

// store leaves the commit index out: the applied index stands in for it at the next start.
func (r *Replica) store(m *raftpb.Message) {
	w := &Write{Entries: m.Entries, Sync: true}
	if m.Term != nil && (m.GetTerm() != r.disk.hard.Term || m.GetVote() != r.disk.hard.Vote) {
		r.disk.hard.Term, r.disk.hard.Vote, w.Hard = m.GetTerm(), m.GetVote(), r.disk.hard
	}
	if m.Snapshot != nil {
		r.disk.tail = Position{m.Snapshot.Metadata.GetTerm(), m.Snapshot.Metadata.GetIndex()}
		r.disk.hard.BaseTerm, r.disk.hard.BaseIndex = r.disk.tail.Term, r.disk.tail.Index
		w.Hard, w.Rebuild = r.disk.hard, &Rebuild{Manifest: r.disk.offered}
	}
	if n := len(m.Entries); n > 0 {
		r.disk.tail = Position{m.Entries[n-1].GetTerm(), m.Entries[n-1].GetIndex()}
	}
	if w.Hard != nil || len(w.Entries) > 0 {
		r.disk.write(w)
	}
	// A pre-vote binds nobody, so its answer need not wait behind a queue of writes as a vote does.
	var preVotes []*raftpb.Message
	for _, response := range m.Responses {
		if answersPreVote(response) {
			preVotes = append(preVotes, response)
		}
	}
	r.disk.afterWrites(r.responder(slices.DeleteFunc(m.Responses, answersPreVote)))
	r.responder(preVotes)()
}

func answersPreVote(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVoteResp }

// responder delivers what waited for some disk work, unless Raft has been restarted since.
func (r *Replica) responder(responses []*raftpb.Message) func() {
	node := r.raft.node
	return func() {
		if node != r.raft.node {
			return
		}
		for _, response := range responses {
			if response.GetTo() == raftID(r.peers.self) {
				r.vote.step(response)
			} else {
				r.sender.sendRaft(response)
			}
		}
	}
}
