package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func (r *Replica) address(to int, boot uint64, e *savepb.Envelope) Message {
	e.Assignment, e.Boot, e.ToBoot, e.Displaced = r.assignment, r.roll.boot, boot, r.hard.Seats[to].Displaced
	r.clock.tell(to, e)
	e.RetentionSeconds = cmp.Or(int64(r.layout.Retention/time.Second), keepsAll)
	e.Cleared, e.Fitness, e.Space = r.roll.cleared, r.fitness(), r.space
	e.Recovered, e.Budget = r.recovered(), uint32(r.Budget())
	if r.Leads() {
		e.Everywhere = r.everywhere
	}
	return Message{to, e}
}

func (r *Replica) send(to int, boot uint64, e *savepb.Envelope) {
	r.out.Messages = append(r.out.Messages, r.address(to, boot, e))
}

// largeProbeBytes is where a probe's repeats cost more than the round trip that they may save.
const largeProbeBytes = 64 << 10

func (r *Replica) probes(to int) (probes bool) {
	r.eachFollower(func(seat int, progress tracker.Progress) {
		probes = probes || seat == to && progress.State == tracker.StateProbe
	})
	return probes
}

// appended is where the last entries sent to a seat began, and when.
type appended struct {
	term, after uint64
	tick        int
}

// fullOfferTicks lie between the snapshots for a full disk, which may well turn each down.
const fullOfferTicks = 50

func (r *Replica) sendRaft(m *raftpb.Message) {
	to := seatOf(m.GetTo())
	p := &r.peers[to]
	if m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 {
		// Raft repeats a probe for each heartbeat that is answered, and a seat that thaws answers thousands at once.
		this := appended{m.GetTerm(), m.GetIndex(), r.ticks}
		if this == p.appended {
			return
		}
		if this.term == p.appended.term && this.after == p.appended.after && proto.Size(m) > largeProbeBytes && r.probes(to) {
			// The first may still be crossing a narrow link. If it was lost, the answer to this brings the entries again.
			if this == p.probed {
				return
			}
			p.probed = this
			m = &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}
		} else {
			p.appended = this
		}
	}
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		// An append that only tells of a commit gets the same answer as the last, which tells the leader nothing.
		this := appended{m.GetTerm(), m.GetIndex(), r.ticks}
		if this == p.answered {
			return
		}
		p.answered = this
	}
	full := p.last.GetSpace() == savepb.Space_SPACE_EXHAUSTED
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // Raft's messages have no field that can be invalid.
	}
	e := &savepb.Envelope{Kind: &savepb.Envelope_Raft{Raft: data}}
	switch {
	case m.GetType() != raftpb.MsgSnap:
		if p.boot != 0 && (!full || len(m.Entries) == 0 || r.needsToCommit(to, m.GetIndex())) {
			r.send(to, p.boot, e)
		}
	case p.boot == 0 || full && (r.ticks < p.offerAt || !r.needsToCommit(to, 0)):
		r.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	case !p.snapshotting:
		// If one is under way, its end frees Raft to ask again.
		p.snapshotting, p.offerAt = true, r.ticks+fullOfferTicks
		r.out.Snapshots = append(r.out.Snapshots, r.address(to, p.boot, e))
	}
}

// needsToCommit reports whether a seat must have the entries after an index although its disk is full. A term confirms no
// read before it has a commit. No new send enters the log meanwhile, and one follower always has all that is committed.
func (r *Replica) needsToCommit(seat int, after uint64) bool {
	return r.Full() && (after >= r.Committed() || r.ticks-r.peers[r.third(seat)].heardAt >= quorumTicks)
}

// Receive takes an envelope from the holder of a seat.
func (r *Replica) Receive(from int, e *savepb.Envelope) {
	if r.dormant || e.Assignment != r.assignment {
		return
	}
	if e.GetRaft() != nil && r.node != nil && r.peers[from].boot == 0 {
		// The sender may have slept through another's tenure of its seat. A bare envelope tells it.
		r.send(from, e.Boot, &savepb.Envelope{})
	}
	if e.ToBoot != r.roll.boot && e.GetCall() == nil {
		return
	}
	if r.roll.version != 0 && r.roll.version <= e.Displaced {
		// Another bridge has held this seat, under a map that this one missed.
		r.beginRollCall()
		return
	}
	switch kind := e.Kind.(type) {
	case *savepb.Envelope_Call:
		r.answerCall(from, e.Boot, kind.Call)
	case *savepb.Envelope_Challenge:
		if r.roll.echoes[from] != kind.Challenge {
			r.roll.echoes[from] = kind.Challenge
			r.call(from)
		}
	case *savepb.Envelope_Answer:
		r.takeAnswer(from, e.Boot, kind.Answer)
	}
	if e.Boot != r.peers[from].boot {
		return
	}
	if e.GetCall() != nil && e.GetCall().LastIndex == 0 || e.GetAnswer() != nil && e.GetAnswer().LastIndex == 0 {
		r.peers[from].cameEmpty = true
	}
	if term := e.GetPulse(); term != 0 {
		r.takePulse(from, term)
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
	r.peers[from].heardAt, r.peers[from].last = r.ticks, e
	r.noteWord()
	if r.clock.sample(from, e); r.clock.woken() {
		// This envelope may confirm a read, whose answer must have the new time.
		r.Now()
	}
	if r.hard.Epoch == r.layout.Epoch {
		r.everywhere = max(r.everywhere, e.Everywhere)
	}
	if r.hard.Founding && r.hard.Epoch == r.layout.Epoch && e.Cleared {
		r.hard.Founding = false
		r.write(&Write{Hard: r.hard, Sync: true})
	}
}

// open returns the Raft message in an envelope, if it is between the current processes.
func (r *Replica) open(from int, e *savepb.Envelope) *raftpb.Message {
	if r.node == nil || e.GetRaft() == nil || e.Assignment != r.assignment ||
		e.Boot != r.peers[from].boot || e.ToBoot != r.roll.boot {
		return nil
	}
	m := new(raftpb.Message)
	if proto.Unmarshal(e.GetRaft(), m) != nil || m.GetFrom() != raftID(from) || m.GetTo() != raftID(r.config.Seat) {
		return nil
	}
	return m
}

func (r *Replica) step(from int, e *savepb.Envelope, m *raftpb.Message) {
	// A seat that applies more slowly than it logs must not grow without end. The leader sends again.
	swamped := len(m.Entries) > 0 && m.GetType() == raftpb.MsgApp && len(r.applying) > 0 &&
		r.log.bytes > r.mostBytes
	if swamped || r.ignores(from, m.GetTerm()) || !r.mayStep(from, m) {
		return
	}
	if after := r.stepRaft(m); seatOf(after.Lead) == from && m.GetTerm() == after.GetTerm() {
		r.renewLease()
		r.SetBudget(int(e.Budget))
		r.clock.told(e)
	}
}

// stepRaft takes a message from any seat, this one included, since its own may be what makes it stand.
func (r *Replica) stepRaft(m *raftpb.Message) raft.BasicStatus {
	before := r.node.BasicStatus()
	_ = r.node.Step(m)
	after := r.node.BasicStatus()
	if after.GetVote() != raft.None && (after.GetTerm() != before.GetTerm() || after.GetVote() != before.GetVote()) {
		r.awaitElection()
	}
	return after
}

// WantsSnapshot reports whether an offer comes from the current leader, so that its records may be staged.
func (r *Replica) WantsSnapshot(from int, offer *savepb.Envelope) bool {
	m := r.open(from, offer)
	return m.GetType() == raftpb.MsgSnap && m.GetTerm() >= r.node.BasicStatus().GetTerm()
}

// InstallSnapshot follows an offer whose records have all been staged, and calls installed once the
// disk has it. It reports false if the offer has gone stale.
func (r *Replica) InstallSnapshot(from int, offer *savepb.Envelope, manifest *savepb.Manifest, installed func()) bool {
	if !r.WantsSnapshot(from, offer) {
		return false
	}
	m := r.open(from, offer)
	m.Snapshot = describeSnapshot(Position{manifest.Progress.Term, manifest.Progress.Index})
	m.Snapshot.Data = savepb.Encode(manifest)
	_ = r.node.Step(m)
	r.drain()
	r.afterWrites(installed)
	return true
}

// SnapshotEnded reports that a transfer to a seat is over, whatever came of it. Raft then probes
// that seat's log, and asks for another if it must.
func (r *Replica) SnapshotEnded(to int) {
	r.peers[to].snapshotting = false
	if r.node != nil {
		r.node.ReportSnapshot(raftID(to), raft.SnapshotFailure)
	}
}
