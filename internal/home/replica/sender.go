package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/identity"
)

// sender puts what a seat has to say in envelopes, and leaves out what would be wasted.
type sender struct {
	clock     *clock
	pace      *pace
	disk      *disk
	peers     *peers
	raft      *consensus
	members   *membership
	evidence  *evidence
	health    *health
	roll      *rollCall
	strain    *strain
	transfers *transfers
	out       *Output
}

func (s *sender) address(to identity.Key, boot uint64, e *savepb.Envelope) Message {
	e.Assignment, e.Boot, e.ToBoot = s.members.assignment, s.roll.boot, boot
	if seat := s.members.record.SeatOf(to); seat != Nobody {
		s.clock.tell(seat, e)
	}
	e.RetentionSeconds = cmp.Or(int64(s.members.layout.Retention/time.Second), keepsAll)
	e.Retentions = s.members.layout.OwnDigest
	e.ReleaseLevel, e.ShardLevel = feature.Level, s.disk.progress.Level
	e.Cleared, e.Fitness, e.Space = s.roll.cleared, s.health.fitness(), s.health.space
	e.Recovered, e.Budget = s.health.recovered(), uint32(s.strain.currentBudget())
	if s.raft.leads() {
		e.Everywhere = s.evidence.everywhere
		if move := s.members.move; move.UnderWay() && (to == move.To || s.members.record.SeatOf(to) != Nobody) {
			e.Move = move.encode()
		}
	}
	return Message{to, e}
}

func (s *sender) send(seat int, boot uint64, e *savepb.Envelope) {
	s.sendTo(s.members.holders()[seat], boot, e)
}

// sendTo sends nothing to this bridge, or to the holder of a vacant seat.
func (s *sender) sendTo(bridge identity.Key, boot uint64, e *savepb.Envelope) {
	if bridge != s.members.self && bridge != (identity.Key{}) {
		s.out.Messages = append(s.out.Messages, s.address(bridge, boot, e))
	}
}

func (s *sender) tellRecord(bridge identity.Key) {
	s.sendTo(bridge, 0, &savepb.Envelope{SeatRecord: s.members.record.Encode()})
}

// largeProbeBytes is where a probe's repeats cost more than the round trip that they may save.
const largeProbeBytes = 64 << 10

// appended is where the last entries sent to a seat began, and when.
type appended struct {
	term, after uint64
	tick        int
}

// fullOfferTicks lie between the snapshots for a full disk, which may well turn each down.
const fullOfferTicks = 50

func (s *sender) sendRaft(m *raftpb.Message) {
	to := seatOf(m.GetTo())
	p := &s.peers.of[to]
	if m.GetType() == raftpb.MsgSnap {
		s.offerSnapshot(to)
		return
	}
	if p.boot == 0 || s.members.vacating(to) && seeksSupport(m) {
		return
	}
	if m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 {
		// Raft repeats a probe for each heartbeat that is answered, and a seat that thaws answers thousands at once.
		this := appended{m.GetTerm(), m.GetIndex(), s.pace.ticks}
		if this == p.appended {
			return
		}
		if this.term == p.appended.term && this.after == p.appended.after && proto.Size(m) > largeProbeBytes && s.raft.probes(to) {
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
		this := appended{m.GetTerm(), m.GetIndex(), s.pace.ticks}
		if this == p.answered {
			return
		}
		p.answered = this
	}
	if p.last.GetSpace() == savepb.Space_SPACE_EXHAUSTED && len(m.Entries) > 0 && !s.needsToCommit(to, m.GetIndex()) {
		return
	}
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // Raft's messages have no field that can be invalid.
	}
	e := &savepb.Envelope{Kind: &savepb.Envelope_Raft{Raft: data}}
	if m.GetType() == raftpb.MsgReadIndexResp {
		e.Applied = s.disk.progress.Index
	}
	s.send(to, p.boot, e)
}

// seeksSupport reports whether a message is a leader's or a candidate's request. A seat with a Vacate in its log makes none of
// that holder, so the Vacate commits only once both others have it. It still answers one that has won without the entry.
func seeksSupport(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

func (s *sender) offerSnapshot(to int) {
	p, holder := &s.peers.of[to], s.members.holders()[to]
	full := p.last.GetSpace() == savepb.Space_SPACE_EXHAUSTED
	switch {
	case p.boot == 0 || !s.raft.leads() || s.members.vacating(to) || full && (s.pace.ticks < p.offerAt || !s.needsToCommit(to, 0)):
		s.raft.node.ReportSnapshot(raftID(to), raft.SnapshotFailure)
	case !s.transfers.runsTo(holder):
		// If one is under way, its end frees Raft to ask again.
		p.offerAt = s.pace.ticks + fullOfferTicks
		s.transfers.begin(holder, p.boot)
	}
}

// needsToCommit reports whether a seat must have the entries after an index although its disk is full. A term confirms no
// read before it has a commit. No new send enters the log meanwhile, and one follower always has all that is committed.
func (s *sender) needsToCommit(seat int, after uint64) bool {
	third := s.peers.third(seat)
	return s.health.full(savepb.Space_SPACE_EXHAUSTED) && (after >= s.raft.committed() && !s.mayBeAhead(third, after) || !s.peers.helpsToCommit(third))
}

// mayBeAhead reports whether a follower has entries after an index, or has yet to say. A power cut can set the
// leader's own commit index back, so that alone does not show which follower has all that is committed.
func (s *sender) mayBeAhead(follower int, of uint64) (ahead bool) {
	s.raft.eachFollower(func(seat int, progress tracker.Progress) {
		if seat == follower {
			ahead = progress.Match > of || progress.State == tracker.StateProbe && progress.Next-1 > of
		}
	})
	return ahead
}
