package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

const (
	// silenceTicks without word from the leader end its lease.
	silenceTicks = 7
	// quorumTicks without word from either follower make a leader resign.
	quorumTicks = 10
	// electionTicks, and up to as many again, are left to an election under way.
	electionTicks = 10
	// A vote that is still being synced adds to that, up to syncingTicks.
	syncingTicks = 80
	// touchTicks is how recent the last word from a seat must be for it to count as reachable.
	touchTicks = 3
	// steadyTicks is how long the first seat must be willing before it is handed the lead. By then
	// the sends that a failover held up have got through.
	steadyTicks = 50
	retryTicks  = 40

	// A write this slow makes a seat reluctant to lead. A leader waits longer, so that when all
	// three disks stall, it has heard that before it would hand over.
	slowFollowerTicks = 4
	slowLeaderTicks   = 6
	reluctantTime     = 30 * time.Second
	// With a write stuck for stuckTicks, a leader hands over even to a reluctant seat, if that has
	// had no slow write for recoveredTime. When every disk is overloaded, none has.
	stuckTicks    = 10
	recoveredTime = 2 * time.Second
	// Applying may take applySlack times as long as a write, since it also hands messages on.
	applySlack = 2
)

// election has the timers that Raft would otherwise draw from a global generator. Only a leader
// ticks Raft. Both followers stand at once, and the rule in mayStep picks between them.
type election struct {
	// leaderAt is the last tick at which a leader was heard, or this seat led.
	leaderAt int
	// fitAt is the last at which this seat could have led.
	fitAt int
	// silentFor counts every tick since word from the leader, whatever the pace.
	silentFor int
	// Having voted, a seat backs no equal rival before countingUntil, and does not stand before quietUntil.
	countingUntil, quietUntil int
	votedAt                   int
	slowUntil                 time.Duration
	backlog                   backlog
	draining                  bool
	// committed is the leader's commit index a tick ago.
	committed uint64
	reign     reign
}

// backlog times how long the seat takes to apply what it knows to be committed.
type backlog struct {
	goal  uint64
	setAt int
	began time.Duration
}

// Drain makes the seat hand the lead over, and take it again only if no other can.
func (r *Replica) Drain() {
	r.vote.draining = true
	if r.Leads() {
		r.handOver()
	}
}

// Doubt says what the seat's applied state must wait for before it counts, or "" if nothing. Until then the
// seat logs and votes, but answers nothing, and leads only if no other can, without taking proposals.
func (r *Replica) Doubt(waiting string) { r.doubt = waiting }

// CameEmpty reports whether another seat had no log at the last roll call between the two.
func (r *Replica) CameEmpty(seat int) bool { return r.peers[seat].cameEmpty }

// Disconnected reports that the link from a seat has closed. If that was the leader, its lease ends.
func (r *Replica) Disconnected(seat int) { r.endLease(seat, LinkClosed) }

func (r *Replica) endLease(seat int, reason Reason) {
	if r.leader() == seat {
		r.loseLeader(reason)
		r.campaignIfDue()
	}
}

func (r *Replica) loseLeader(reason Reason) {
	r.noteLoss(reason)
	_ = r.node.ForgetLeader()
	r.vote.leaderAt = r.ticks
	r.vote.settle()
}

func (r *Replica) fitness() savepb.Fitness {
	switch {
	case !r.roll.cleared || r.doubt != "" || r.vote.draining || r.space == savepb.Space_SPACE_EXHAUSTED:
		return savepb.Fitness_FITNESS_UNFIT
	case r.clock.elapsed < r.vote.slowUntil || r.space != savepb.Space_SPACE_AMPLE:
		return savepb.Fitness_FITNESS_RELUCTANT
	}
	return savepb.Fitness_FITNESS_WILLING
}

func (r *Replica) recovered() bool {
	return r.fitness() == savepb.Fitness_FITNESS_RELUCTANT && r.space == savepb.Space_SPACE_AMPLE &&
		r.clock.elapsed >= r.vote.slowUntil-reluctantTime+recoveredTime
}

func (r *Replica) inTouch(seat int) bool {
	return r.peers[seat].last != nil && r.ticks-r.peers[seat].heardAt <= touchTicks
}

func (r *Replica) writeTakes(ticks int) bool {
	if len(r.writing) == 0 {
		return false
	}
	w := r.writing[0]
	return r.ticks-w.issuedAt >= ticks && !r.pace.excusesWrite(ticks, r.clock.elapsed-w.began)
}

func (r *Replica) applyTakes(ticks int) bool {
	b := r.vote.backlog
	return r.ticks-b.setAt >= ticks*applySlack && !r.pace.excusesWrite(ticks*applySlack, r.clock.elapsed-b.began)
}

func (r *Replica) diskTakes(ticks int) bool { return r.writeTakes(ticks) || r.applyTakes(ticks) }

func (r *Replica) tickElection() {
	// A new epoch numbers its log afresh, so the goal can lie beyond it.
	if committed := r.Committed(); r.progress.Index >= min(r.vote.backlog.goal, committed) {
		r.vote.backlog = backlog{committed, r.ticks, r.clock.elapsed}
	}
	slow := slowFollowerTicks
	if r.Leads() {
		slow = slowLeaderTicks
	}
	if r.diskTakes(slow) {
		r.vote.slowUntil = r.clock.elapsed + reluctantTime
	}
	r.tickLateness()
	switch {
	case r.Leads():
		r.tickLeader()
	case r.leader() != Nobody && r.ticks-r.vote.leaderAt > silenceTicks:
		r.loseLeader(Silent)
	case r.ticks <= r.vote.countingUntil && len(r.writing) > 0:
		r.tellOfSlowVote()
	}
	r.campaignIfDue()
}

func (r *Replica) tickLeader() {
	r.vote.leaderAt = r.ticks
	heardAt, handing := 0, false
	for _, seat := range r.others() {
		p := &r.peers[seat]
		heardAt = max(heardAt, p.heardAt)
		if p.steady++; !r.inTouch(seat) || p.last.Fitness != savepb.Fitness_FITNESS_WILLING || r.wouldLeadLate(seat) {
			p.steady = min(p.steady, 0)
		}
		handing = handing || p.steady < 0
	}
	// An heir may still stand for a while after Raft has given the handover up.
	if !handing {
		r.vote.reign.Reason = LaterTerm
	}
	if r.ticks-heardAt >= quorumTicks {
		r.resign(NoQuorum)
		return
	}
	r.tickChases()
	r.handOver()
	r.vote.committed = r.Committed()
	r.node.Tick()
}

// handOver passes the lead to a fitter seat that has kept up, or back to the first seat when
// all three are there.
func (r *Replica) handOver() {
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	heir, best := Nobody, r.fitness()
	whole := r.inTouch(r.others()[0]) && r.inTouch(r.others()[1])
	if !whole && r.whyHandOver() == SlowWrite {
		// With two seats, every commit waits for this disk, whoever leads.
		return
	}
	r.eachFollower(func(seat int, progress tracker.Progress) {
		p := &r.peers[seat]
		if !r.inTouch(seat) || progress.State != tracker.StateReplicate || p.steady < 0 ||
			progress.Match < r.vote.committed || r.wouldLeadLate(seat) && !r.lastResort(seat) {
			return
		}
		relieves := heir == Nobody && p.last.Recovered && r.diskTakes(stuckTicks)
		if p.last.Fitness > best || relieves || seat == 0 && whole && p.steady >= steadyTicks {
			heir, best = seat, p.last.Fitness
		}
	})
	if heir != Nobody {
		// Sends wait during a handover, so one that fails is not tried again soon.
		r.peers[heir].steady = -retryTicks
		r.watchLeader()
		r.vote.reign.Reason = r.whyHandOver()
		r.node.TransferLeader(raftID(heir))
	}
}

// resign ends this leadership by moving to the next term, as word of that term would.
func (r *Replica) resign(reason Reason) {
	r.noteLoss(reason)
	term := r.node.BasicStatus().GetTerm() + 1
	_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raftID(r.others()[0])), Term: &term})
	r.vote.settle()
	r.campaign()
}

func (r *Replica) leaderChanged() {
	if r.Leads() {
		r.vote.settle()
	}
	r.reads.asked = r.reads.answered
	for seat := range r.peers {
		r.peers[seat].steady, r.peers[seat].chase = 0, chase{setAt: r.ticks, levelAt: r.ticks}
	}
}

func (r *Replica) awaitElection() {
	r.vote.votedAt, r.vote.countingUntil = r.ticks, r.ticks+electionTicks
	r.vote.quietUntil = r.vote.countingUntil + r.config.Rand.IntN(electionTicks)
}

// settle ends the wait for an election.
func (e *election) settle() { e.countingUntil, e.quietUntil = 0, 0 }

// renewLease takes word from the leader.
func (r *Replica) renewLease() {
	r.vote.leaderAt, r.vote.silentFor = r.ticks, 0
	r.vote.settle()
}

// eager reports whether the seat has left fitter ones enough time to stand.
func (r *Replica) eager() bool {
	wait := map[savepb.Fitness]int{savepb.Fitness_FITNESS_UNFIT: 20, savepb.Fitness_FITNESS_RELUCTANT: 2}
	return r.ticks-r.vote.leaderAt >= wait[r.fitness()]
}

func (r *Replica) campaignIfDue() {
	if r.eager() {
		r.campaign()
	}
}

// campaign starts a pre-vote, which disturbs nobody and so is repeated at every tick.
func (r *Replica) campaign() {
	if r.roll.cleared && r.leader() == Nobody && r.ticks >= r.vote.quietUntil {
		_ = r.node.Campaign()
	}
}

// mayStep applies the floor to elections, and keeps two candidates from splitting the vote: the
// one with the longer log, or else the lower seat, stands itself instead of backing the other.
func (r *Replica) mayStep(from int, m *raftpb.Message) bool {
	kind, theirs := m.GetType(), Position{m.GetLogTerm(), m.GetIndex()}
	if kind == raftpb.MsgTimeoutNow {
		return r.roll.cleared
	}
	if kind == raftpb.MsgPreVoteResp && !m.GetReject() {
		// Raft would count backing for an earlier term toward the next.
		return m.GetTerm() > r.node.BasicStatus().GetTerm()
	}
	if kind != raftpb.MsgPreVote && kind != raftpb.MsgVote {
		return true
	}
	term := r.node.BasicStatus().GetTerm()
	if leader := r.leader(); leader != Nobody && !r.Leads() && m.GetTerm() > term {
		if from == leader {
			r.loseLeader(Resigned)
		} else if r.vote.silentFor > silenceTicks {
			// The other follower misses the leader too, so a starved seat need not wait its longer time.
			r.loseLeader(Silent)
		}
	}
	if !r.roll.cleared {
		return theirs.compare(r.roll.floor) >= 0
	}
	if kind == raftpb.MsgVote || r.leader() != Nobody {
		return true
	}
	counting := r.ticks < r.vote.countingUntil
	if m.GetTerm() <= term {
		// A refusal would tell it of this term, and it would stand for the next before this one is won.
		return !counting
	}
	r.drain()
	order := r.tail.compare(theirs)
	if order > 0 || order == 0 && counting || r.eager() && cmp.Or(order, from-r.config.Seat) > 0 {
		r.campaign()
		r.takeAsBacking(from, m)
		return false
	}
	return true
}

// takeAsBacking counts a weaker rival's pre-vote for this seat. It shows that the rival has no leader
// either, which is all that its answer would, half a round trip later.
func (r *Replica) takeAsBacking(rival int, m *raftpb.Message) {
	if status := r.node.BasicStatus(); status.RaftState == raft.StatePreCandidate && m.GetTerm() == status.GetTerm()+1 {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(raftID(rival)), Term: m.Term})
	}
}

func (r *Replica) eachFollower(visit func(seat int, progress tracker.Progress)) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if seatOf(id) != r.config.Seat {
			visit(seatOf(id), progress)
		}
	})
}
