package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// recallTicks is how long a seat stays below its floor with no leader before it asks again.
	// A floor can come from an uncommitted tail that has since gone.
	recallTicks = 30

	// WaitingForAnswers is Status.Waiting from a seat's start until both others have answered.
	WaitingForAnswers = "an answer from both other seats"
	// WaitingForLog follows that.
	WaitingForLog = "its log to catch up with the other seats'"
	// WaitingForOperator begins Status.Waiting where only an operator can end the wait.
	WaitingForOperator = "an operator: "

	// MaxBatchBytes is where a proposal is cut. With one more send it still fits a frame.
	MaxBatchBytes    = 512 << 10
	maxMessageBytes  = 1 << 20
	maxApplyingBytes = 16 << 20
	// maxInflightBytes keeps a slow follower's queue short, since its votes and its other shards wait behind it.
	maxInflightBytes = 1 << 20
)

// rollCall guards Raft against a disk that has gone back, which a seat cannot see by itself.
// Whatever it voted for or acknowledged involved one of the other two. So it asks both, spends
// the highest term, and neither stands nor votes for a log below the higher of theirs: its floor.
type rollCall struct {
	boot    uint64
	calling bool
	// claiming is set for the second round, which a seat's new holder needs.
	claiming bool
	echoes   [netmap.Seats]uint64
	answers  [netmap.Seats]*savepb.Answer
	waiting  string

	// version is the older of the maps under which the two answered.
	version uint64
	floor   Position
	// laterTerm is set if the answers told of a term that this seat did not know.
	laterTerm bool
	reached   bool
	cleared   bool
	// heldUpAt is the last tick at which a leader's words may have been waiting in a queue.
	heldUpAt int
	hearsay  hearsay
	// copyExpendable is set if the answers let the seat give up its copy from before a force, with a spare or without.
	copyExpendable bool
}

func (r *Replica) beginRollCall() {
	r.drain()
	r.noteLoss(RollCall)
	r.node, r.roll = nil, rollCall{boot: r.nonce(), waiting: WaitingForAnswers}
	r.reads.forget()
	for seat := range r.peers {
		r.peers[seat] = peer{nonce: r.nonce()}
	}
	r.thenInThisBoot(func() {
		r.roll.calling = true
		r.tickRollCall()
	})
}

func (r *Replica) thenInThisBoot(then func()) {
	boot := r.roll.boot
	r.afterWrites(func() {
		if r.roll.boot == boot {
			then()
		}
	})
}

func (r *Replica) tickRollCall() {
	if r.node != nil && !r.roll.reached && r.ticks-max(r.vote.leaderAt, r.roll.heldUpAt) > recallTicks {
		r.beginRollCall()
		return
	}
	for _, seat := range r.others() {
		r.call(seat)
	}
}

// HeldUp reports that a seat's link is bringing data, with more queued behind it. A new roll call would void all that.
func (r *Replica) HeldUp(int) { r.roll.heldUpAt = r.ticks }

func (r *Replica) call(seat int) {
	if r.roll.calling && r.roll.answers[seat] == nil {
		own := r.ownAnswer()
		call := &savepb.Call{LastTerm: own.LastTerm, LastIndex: own.LastIndex, Echo: r.roll.echoes[seat], Claim: r.roll.claiming}
		r.send(seat, 0, &savepb.Envelope{Kind: &savepb.Envelope_Call{Call: call}})
	}
}

// ownAnswer is true of the disk once the writes so far are done.
func (r *Replica) ownAnswer() *savepb.Answer {
	answer := &savepb.Answer{Version: r.hard.Version, Seats: proto.CloneOf(r.hard).Seats, Damaged: r.setAside, TellsDeletions: true}
	witnessed := r.witnessed.in(r.layout.Epoch)
	answer.WitnessedTerm, answer.Witnessed = witnessed.Term, witnessed.Index
	if r.hard.Epoch != r.layout.Epoch {
		answer.Outdated, answer.Copy = r.tail.Index > 0, CopyOf(r.hard, r.tail).encode()
		return r.withSpare(answer)
	}
	answer.Term, answer.LastTerm, answer.LastIndex = r.hard.Term, r.tail.Term, r.tail.Index
	answer.ClearedAt, answer.Founding, answer.Everywhere = r.hard.ClearedAt, r.hard.Founding, r.everywhere
	return r.withSpare(answer)
}

// answerCall fences the caller's earlier process before it answers. Only a live process can echo
// the current nonce, so a late call from a dead one cannot undo that.
func (r *Replica) answerCall(from int, boot uint64, call *savepb.Call) {
	p := &r.peers[from]
	if p.boot != boot || !p.called {
		if call.Echo != p.nonce {
			r.send(from, boot, &savepb.Envelope{Kind: &savepb.Envelope_Challenge{Challenge: p.nonce}})
			return
		}
		*p = peer{boot: boot, called: true, nonce: r.nonce(), heardAt: r.ticks, snapshotting: p.snapshotting}
		if r.Leads() && r.countsOnMore(from, call) {
			r.resign(FollowerLost)
		}
		r.endLease(from, Restarted)
	}
	if call.Claim && r.noteActive(from) {
		r.write(&Write{Hard: r.hard, Sync: true})
	}
	r.drain()
	answer, assignment := r.ownAnswer(), r.assignment
	r.thenInThisBoot(func() {
		if r.assignment == assignment && p.boot == boot {
			r.send(from, boot, &savepb.Envelope{Kind: &savepb.Envelope_Answer{Answer: answer}})
		}
	})
}

// countsOnMore reports whether the caller may lack something that it acknowledged to this leader.
// Raft never lowers that record within a term.
func (r *Replica) countsOnMore(caller int, call *savepb.Call) (lacks bool) {
	term := r.node.BasicStatus().GetTerm()
	r.eachFollower(func(seat int, progress tracker.Progress) {
		if seat == caller && progress.Match > 0 {
			lacks = call.LastTerm != term || call.LastIndex < progress.Match
		}
	})
	return lacks
}

func (r *Replica) takeAnswer(from int, boot uint64, answer *savepb.Answer) {
	p := &r.peers[from]
	// A seat whose map is from before this one's tenure may yet take part with an earlier holder.
	if !r.roll.calling || len(answer.Seats) != netmap.Seats || answer.Version < r.layout.Since[r.config.Seat] {
		return
	}
	if p.boot != 0 && p.boot != boot {
		// Either process could be the live one, if it started while another bridge had this seat.
		// Only the live one can answer a new call.
		r.beginRollCall()
		return
	}
	p.boot, r.roll.answers[from] = boot, answer
	if others := r.others(); r.roll.answers[others[0]] == nil || r.roll.answers[others[1]] == nil {
		return
	}
	r.roll.answers[r.config.Seat] = r.ownAnswer()
	tally := r.tally()
	if tally.blank && r.layout.Epoch > 0 {
		r.blankTerm = max(r.blankTerm, tally.term)
		tally.term = r.blankTerm
	}
	if obstacle := r.obstacle(tally); obstacle != "" || !tally.onRecord {
		r.roll.claiming, r.roll.answers = obstacle == "", [netmap.Seats]*savepb.Answer{}
		r.roll.waiting = cmp.Or(obstacle, WaitingForAnswers)
		return
	}
	if awaited := r.awaitedBeforeFounding(tally); awaited != "" {
		r.roll.answers, r.roll.waiting = [netmap.Seats]*savepb.Answer{}, awaited
		return
	}
	for seat, established := range tally.established {
		if established {
			r.noteActive(seat)
		}
	}
	r.roll.calling, r.roll.version, r.roll.floor = false, tally.version, tally.floor
	r.roll.waiting = WaitingForLog
	r.roll.laterTerm = tally.term > r.hard.Term
	r.hard.Term, r.hard.Vote = tally.term, raftID(r.config.Seat)
	r.roll.copyExpendable = !tally.blank && r.refillsFirst() == Nobody
	rebuild := r.enterEpoch(tally)
	if rebuild != nil && rebuild.Found {
		rebuild.Tail = r.makeUp(rebuild.Tail)
	}
	r.reachFloor(r.tail)
	r.write(&Write{Rebuild: rebuild, Hard: r.hard, Sync: true})
	r.thenInThisBoot(r.startRaft)
}

func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: raftID(r.config.Seat), Storage: storage{r}, Applied: r.handed, Logger: r.config.Logger,
		HeartbeatTick: 1, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: 4096, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		panic(err) // The settings are constants.
	}
	r.node = node
	r.vote.leaderAt = r.ticks
	if r.vote.settle(); r.roll.laterTerm {
		// The other two may be in the middle of that term's election.
		r.vote.quietUntil = r.ticks + electionTicks
	}
	if r.roll.reached {
		r.clear()
	}
}

// reachFloor notes in hard, which the caller then writes, that a log has reached the floor.
func (r *Replica) reachFloor(last Position) bool {
	if last.compare(r.roll.floor) >= 0 {
		r.roll.reached, r.hard.ClearedAt, r.hard.Leftover = true, r.roll.version, false
	}
	return r.roll.reached
}

func (r *Replica) checkFloor() {
	if r.node != nil && !r.roll.reached && r.reachFloor(r.log.last()) {
		r.write(&Write{Hard: r.hard, Sync: true})
		r.thenInThisBoot(r.clear)
	}
}

func (r *Replica) clear() {
	r.roll.cleared, r.roll.waiting = true, ""
	r.campaignIfDue()
}
