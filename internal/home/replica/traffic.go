package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Receive takes an envelope from the holder of a seat.
func (r *Replica) Receive(from int, e *savepb.Envelope) {
	if r.members.dormant || e.Assignment != r.members.assignment {
		return
	}
	if e.GetRaft() != nil && r.raft.node != nil && r.peers.of[from].boot == 0 {
		// The sender may have slept through another's tenure of its seat. A bare envelope tells it.
		r.sender.send(from, e.Boot, &savepb.Envelope{})
	}
	if e.ToBoot != r.roll.boot && e.GetCall() == nil {
		return
	}
	if r.roll.version != 0 && r.roll.version <= e.Displaced {
		// Another bridge has held this seat, under a map that this one missed.
		r.roll.begin()
		return
	}
	switch kind := e.Kind.(type) {
	case *savepb.Envelope_Call:
		r.roll.answerCall(from, e.Boot, kind.Call)
	case *savepb.Envelope_Challenge:
		if r.roll.echoes[from] != kind.Challenge {
			r.roll.echoes[from] = kind.Challenge
			r.roll.call(from)
		}
	case *savepb.Envelope_Answer:
		r.roll.takeAnswer(from, e.Boot, kind.Answer)
	}
	if e.Boot != r.peers.of[from].boot {
		return
	}
	if e.GetCall() != nil && e.GetCall().LastIndex == 0 || e.GetAnswer() != nil && e.GetAnswer().LastIndex == 0 {
		r.peers.of[from].cameEmpty = true
	}
	if term := e.GetPulse(); term != 0 {
		r.vote.takePulse(from, term)
		return
	}
	r.hear(from, e)
	if m := r.open(from, e); m != nil && m.GetType() != raftpb.MsgSnap {
		r.step(from, e, m)
	}
	if ms := e.GetWantTimeMs(); ms != 0 && r.Leads() {
		r.WantTime(ms)
	}
}

func (r *Replica) hear(from int, e *savepb.Envelope) {
	r.peers.of[from].heardAt, r.peers.of[from].last = r.pace.ticks, e
	r.backing.noteWord()
	if r.clock.sample(from, e); r.clock.woken() {
		// This envelope may confirm a read, whose answer must have the new time.
		r.Now()
	}
	if r.disk.hard.Epoch == r.members.layout.Epoch {
		r.evidence.everywhere = max(r.evidence.everywhere, e.Everywhere)
	}
	if r.disk.hard.Founding && r.disk.hard.Epoch == r.members.layout.Epoch && e.Cleared {
		r.disk.hard.Founding = false
		r.disk.write(&Write{Hard: r.disk.hard, Sync: true})
	}
}

// open returns the Raft message in an envelope, if it is between the current processes.
func (r *Replica) open(from int, e *savepb.Envelope) *raftpb.Message {
	if r.raft.node == nil || e.GetRaft() == nil || e.Assignment != r.members.assignment ||
		e.Boot != r.peers.of[from].boot || e.ToBoot != r.roll.boot {
		return nil
	}
	m := new(raftpb.Message)
	if proto.Unmarshal(e.GetRaft(), m) != nil || m.GetFrom() != raftID(from) || m.GetTo() != raftID(r.peers.self) {
		return nil
	}
	return m
}

func (r *Replica) step(from int, e *savepb.Envelope, m *raftpb.Message) {
	// A seat that applies more slowly than it logs must not grow without end. The leader sends again.
	swamped := len(m.Entries) > 0 && m.GetType() == raftpb.MsgApp && len(r.disk.applying) > 0 &&
		r.disk.log.bytes > r.disk.mostBytes
	if swamped || r.late.ignores(from, m.GetTerm()) || !r.vote.mayStep(from, m) {
		return
	}
	if after := r.vote.step(m); seatOf(after.Lead) == from && m.GetTerm() == after.GetTerm() {
		r.vote.renewLease()
		r.SetBudget(int(e.Budget))
		r.clock.told(e)
	}
}

// step takes a message from any seat, this one included, since its own may be what makes it stand.
func (e *election) step(m *raftpb.Message) raft.BasicStatus {
	before := e.raft.node.BasicStatus()
	_ = e.raft.node.Step(m)
	after := e.raft.node.BasicStatus()
	if after.GetVote() != raft.None && (after.GetTerm() != before.GetTerm() || after.GetVote() != before.GetVote()) {
		e.awaitElection()
	}
	return after
}
