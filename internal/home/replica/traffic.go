package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Receive takes an envelope from another bridge. Bridges talk only under the same seat record.
func (r *Replica) Receive(from identity.Key, e *savepb.Envelope) {
	r.needLevel(e.ShardLevel)
	if r.members.dormant || from == r.members.self {
		return
	}
	if e.GetTiming() != nil {
		r.late.takeTiming(from, e)
		return
	}
	r.compareRecords(from, e)
	switch seat := r.members.record.SeatOf(from); {
	case e.Assignment != r.members.assignment:
		// A holder takes a round trip to learn of a change, and must not pass for silent meanwhile.
		if seat != Nobody && e.GetRaft() != nil && e.Boot == r.peers.of[seat].boot && e.ToBoot == r.roll.boot {
			r.hear(seat, e)
		}
	case seat != Nobody && e.HeldUp:
		r.peers.of[seat].heldUpAt = r.pace.ticks
	case seat != Nobody && r.members.seated():
		r.receiveFromSeat(seat, e)
	case seat != Nobody:
		if move := decodeMove(e.Move); move.To == r.members.self && !r.copies.barsHealing() {
			r.followMove(move)
		}
		r.learner.receive(seat, e)
	case e.GetApplication() != nil:
		r.reseat.takeApplication(from, e)
	case e.GetAnswer() != nil && e.ToBoot == r.roll.boot:
		r.roll.takeGuestAnswer(from, e.GetAnswer())
	}
}

func (r *Replica) receiveFromSeat(from int, e *savepb.Envelope) {
	if e.ToBoot != r.roll.boot && e.GetCall() == nil {
		return
	}
	switch kind := e.Kind.(type) {
	case *savepb.Envelope_Call:
		r.roll.answerCall(from, e.Boot, kind.Call)
	case *savepb.Envelope_Challenge:
		r.roll.claim.weigh(r.members.holders()[from], e)
		if r.roll.echoes[from] != kind.Challenge {
			r.roll.echoes[from] = kind.Challenge
			r.roll.call(from)
		}
	case *savepb.Envelope_Answer:
		r.roll.takeAnswer(from, e)
	}
	if e.Boot != r.peers.of[from].boot {
		return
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
	if r.members.vacating(from) && r.raft.leads() {
		// It gets nothing more from this leader, and so is no follower to count on.
		return
	}
	p := &r.peers.of[from]
	p.heardAt, p.last, p.refusedUntil, r.vote.unheardFor = r.pace.ticks, e, 0, 0
	if !e.Cleared {
		p.repliedAt = r.pace.ticks
	}
	r.backing.noteWord()
	r.roll.alibi.hear(r.members.holders()[from], e, &r.clock)
	if r.clock.sample(from, e); r.clock.woken() || r.clock.unexplained || r.clock.elapsed < r.clock.awaitedUntil {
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
	if m.GetType() == raftpb.MsgHeartbeatResp || m.GetType() == raftpb.MsgAppResp {
		r.peers.of[from].repliedAt = r.pace.ticks
	}
	r.reads.takeEcho(e, m)
	// A seat that applies more slowly than it logs must not grow without end. The leader sends again.
	swamped := len(m.Entries) > 0 && m.GetType() == raftpb.MsgApp && len(r.disk.applying) > 0 &&
		r.disk.log.bytes > r.disk.mostBytes
	tooEarly := m.GetType() == raftpb.MsgReadIndex && r.withholdsReads()
	if swamped || tooEarly || r.late.ignores(from, m.GetTerm()) || !r.vote.mayStep(from, m) {
		return
	}
	if after := r.vote.step(m); seatOf(after.Lead) == from && m.GetTerm() == after.GetTerm() {
		r.vote.renewLease()
		r.followMove(decodeMove(e.Move))
		r.SetBudget(int(e.Budget))
		r.clock.told(e)
	}
	if m.GetType() == raftpb.MsgAppResp {
		r.reseat.noteSynced(from)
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
