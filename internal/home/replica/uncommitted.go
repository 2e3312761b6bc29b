package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Raft confirms no read before a term's first commit, since a new leader does not know how much of its log is committed.
// A full disk that is behind the log may never help to that commit. But the leader's log has all that was ever committed,
// so if it knows how much of that is, it needs only to hear that it still leads. It asks with a heartbeat of its own.

// noteLead follows each change of this seat's role.
func (rs *reads) noteLead() {
	if rs.raft.leads() {
		unsettled := slices.DeleteFunc(rs.ledTerms, func(term uint64) bool { return term <= rs.disk.progress.Term })
		rs.ledTerms = append(unsettled, rs.raft.node.BasicStatus().GetTerm())
	}
}

// knowsAllCommitted reports whether this seat leads, and only the first entries of its own terms follow those that it knows
// to be committed. Another leader may have told of its first, and a confirmation without that would pass for a rollback.
// A founder's state is on no other disk, whatever its log says.
func (rs *reads) knowsAllCommitted() bool {
	if !rs.raft.leads() || !rs.roll.cleared || rs.disk.hard.Founding || rs.disk.tail != rs.disk.log.last() || rs.disk.rebuilding() {
		return false
	}
	return !slices.ContainsFunc(rs.disk.log.after(rs.raft.committed()), func(entry *raftpb.Entry) bool {
		return len(entry.Data) > 0 || !slices.Contains(rs.ledTerms, entry.GetTerm())
	})
}

// askFullSeats sends that heartbeat, if the first commit waits for a full disk.
func (rs *reads) askFullSeats(context []byte) {
	term := rs.raft.node.BasicStatus().GetTerm()
	if rs.disk.progress.Term == term || !rs.knowsAllCommitted() {
		return
	}
	for _, seat := range rs.peers.others() {
		if rs.peers.of[seat].last.GetSpace() == savepb.Space_SPACE_EXHAUSTED && rs.sender.needsToCommit(seat, 0) {
			rs.sender.sendRaft(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(raftID(rs.peers.self)), To: new(raftID(seat)), Term: &term, Context: context,
			})
		}
	}
}

// takeEcho takes the answer out of a message, before Raft could read it as one to its own.
func (rs *reads) takeEcho(e *savepb.Envelope, m *raftpb.Message) {
	context := m.Context
	if m.GetType() != raftpb.MsgHeartbeatResp || len(context) != readContextBytes {
		return
	}
	m.Context = nil
	if e.Cleared && m.GetTerm() == rs.raft.node.BasicStatus().GetTerm() && rs.knowsAllCommitted() {
		rs.noteAnswer(context, rs.raft.committed())
	}
}
