package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/timing"
)

const (
	// silenceTicks without word from the leader end its lease.
	silenceTicks = 7
	// However starved a seat is, it bears a leader's silence or its followers' only for longestSilence ticks of real time.
	longestSilence = int(timing.Election / TickInterval)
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
	members *membership
	config  *Config
	clock   *clock
	pace    *pace
	disk    *disk
	peers   *peers
	raft    *consensus
	health  *health
	late    *lateWatch
	reads   *reads
	roll    *rollCall
	sender  *sender
	strain  *strain
	out     *Output
	drain   func()

	// leaderAt is the last tick at which a leader was heard, or this seat led.
	leaderAt int
	// silentFor counts every tick since word from the leader, whatever the pace, and unheardFor since any word to this leader.
	silentFor, unheardFor int
	// Having voted, a seat backs no equal rival before countingUntil, and does not stand before quietUntil.
	countingUntil, quietUntil int
	votedAt                   int
	// committed is the leader's commit index a tick ago.
	committed uint64
	reign     reign
}

// Disconnected reports that the link from a seat has closed. If that was the leader, its lease ends.
func (r *Replica) Disconnected(holder identity.Key) {
	if seat := r.members.record.SeatOf(holder); seat != Nobody {
		r.vote.endLease(seat, LinkClosed)
	}
}

func (e *election) endLease(seat int, reason Reason) {
	if e.raft.leader() == seat {
		e.loseLeader(reason)
		e.campaignIfDue()
	}
}

func (e *election) loseLeader(reason Reason) {
	e.noteLoss(reason)
	_ = e.raft.node.ForgetLeader()
	e.leaderAt = e.pace.ticks
	e.settle()
}

// tickAtFullPace also comes with the ticks that a starved seat skips.
func (e *election) tickAtFullPace() {
	e.silentFor, e.unheardFor = e.silentFor+1, e.unheardFor+1
	switch {
	case e.raft.node == nil || e.members.dormant:
	case e.raft.leads():
		if e.unheardFor > longestSilence {
			e.resign(NoQuorum)
		}
	case e.raft.leader() != Nobody && e.silentFor > longestSilence:
		e.loseLeader(Silent)
		if e.health.fitness() != savepb.Fitness_FITNESS_UNFIT {
			e.campaign()
		}
	}
}

func (e *election) tick() {
	// A new epoch numbers its log afresh, so the goal can lie beyond it.
	if committed := e.raft.committed(); e.disk.progress.Index >= min(e.disk.backlog.goal, committed) {
		e.disk.backlog = backlog{committed, e.pace.ticks, e.clock.elapsed}
	}
	slow := slowFollowerTicks
	if e.raft.leads() {
		slow = slowLeaderTicks
	}
	if e.disk.takes(slow) {
		e.health.slowUntil = e.clock.elapsed + reluctantTime
	}
	e.late.tick()
	switch {
	case e.raft.leads():
		e.tickLeader()
	case e.raft.leader() != Nobody && e.pace.ticks-e.leaderAt > silenceTicks:
		e.loseLeader(Silent)
	case e.pace.ticks <= e.countingUntil && len(e.disk.writing) > 0:
		e.tellOfSlowVote()
	}
	e.campaignIfDue()
}

func (e *election) tickLeader() {
	e.leaderAt = e.pace.ticks
	heardAt, handing := 0, false
	for _, seat := range e.peers.others() {
		p := &e.peers.of[seat]
		heardAt = max(heardAt, p.heardAt)
		if p.steady++; !e.peers.inTouch(seat) || p.last.Fitness != savepb.Fitness_FITNESS_WILLING || e.late.wouldLeadLate(seat) {
			p.steady = min(p.steady, 0)
		}
		handing = handing || p.steady < 0
	}
	// An heir may still stand for a while after Raft has given the handover up.
	if !handing {
		e.reign.Reason = LaterTerm
	}
	if e.pace.ticks-heardAt >= quorumTicks {
		e.resign(NoQuorum)
		return
	}
	e.strain.tick()
	e.handOver()
	e.committed = e.raft.committed()
	e.raft.node.Tick()
}

// handOver passes the lead to a fitter seat that has kept up, or back to the first seat when
// all three are there.
func (e *election) handOver() {
	// An heir with another seat record would not hear that it is to stand.
	if e.raft.node.BasicStatus().LeadTransferee != raft.None || len(e.members.pending) > 0 {
		return
	}
	heir, best := Nobody, e.health.fitness()
	whole := e.peers.inTouch(e.peers.others()[0]) && e.peers.inTouch(e.peers.others()[1])
	if !whole && e.health.whyHandOver() == SlowWrite {
		// With two seats, every commit waits for this disk, whoever leads.
		return
	}
	e.raft.eachFollower(func(seat int, progress tracker.Progress) {
		p := &e.peers.of[seat]
		if !e.peers.inTouch(seat) || progress.State != tracker.StateReplicate || p.steady < 0 || p.last.Assignment != e.members.assignment ||
			progress.Match < e.committed || e.late.wouldLeadLate(seat) && !e.late.lastResort(seat) {
			return
		}
		relieves := heir == Nobody && p.last.Recovered && e.disk.takes(stuckTicks)
		// Other bridges send only to those that the map wants, so any of them is a better leader than one that is leaving.
		stays := heir == Nobody && p.last.Cleared && e.members.leaving(e.members.self) && e.members.wanted(e.members.holders()[seat])
		if p.last.Fitness > best || relieves || stays || seat == e.members.firstSeat() && whole && p.steady >= steadyTicks {
			heir, best = seat, p.last.Fitness
		}
	})
	if heir != Nobody {
		// Sends wait during a handover, so one that fails is not tried again soon.
		e.peers.of[heir].steady = -retryTicks
		e.watchLeader()
		e.reign.Reason = e.health.whyHandOver()
		e.raft.node.TransferLeader(raftID(heir))
	}
}

// resign ends this leadership by moving to the next term, as word of that term would.
func (e *election) resign(reason Reason) {
	e.noteLoss(reason)
	term := e.raft.node.BasicStatus().GetTerm() + 1
	_ = e.raft.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raftID(e.peers.others()[0])), Term: &term})
	e.settle()
	e.campaign()
}

func (e *election) leaderChanged() {
	if e.raft.leads() {
		e.settle()
	}
	e.reads.asked = e.reads.answered
	for seat := range e.peers.of {
		e.peers.of[seat].steady, e.peers.of[seat].chase = 0, chase{setAt: e.pace.ticks, levelAt: e.pace.ticks}
	}
}

func (e *election) awaitElection() {
	e.votedAt, e.countingUntil = e.pace.ticks, e.pace.ticks+electionTicks
	e.quietUntil = e.countingUntil + e.config.Rand.IntN(electionTicks)
}

// settle ends the wait for an election.
func (e *election) settle() { e.countingUntil, e.quietUntil = 0, 0 }

// renewLease takes word from the leader.
func (e *election) renewLease() {
	e.leaderAt, e.silentFor = e.pace.ticks, 0
	e.settle()
}

// eager reports whether the seat has left fitter ones enough time to stand.
func (e *election) eager() bool {
	wait := map[savepb.Fitness]int{savepb.Fitness_FITNESS_UNFIT: 20, savepb.Fitness_FITNESS_RELUCTANT: 2}
	fitness := e.health.fitness()
	if e.late.wouldLeadLate(e.peers.self) {
		fitness = min(fitness, savepb.Fitness_FITNESS_RELUCTANT)
	}
	return e.pace.ticks-e.leaderAt >= wait[fitness]
}

func (e *election) campaignIfDue() {
	if e.eager() {
		e.campaign()
	}
}

// campaign starts a pre-vote, which disturbs nobody and so is repeated at every tick.
func (e *election) campaign() {
	if e.roll.cleared && e.raft.leader() == Nobody && e.pace.ticks >= e.quietUntil {
		_ = e.raft.node.Campaign()
	}
}

// mayStep applies the floor to elections, and keeps two candidates from splitting the vote: the
// one with the longer log, or else the lower seat, stands itself instead of backing the other.
func (e *election) mayStep(from int, m *raftpb.Message) bool {
	kind, theirs := m.GetType(), Position{m.GetLogTerm(), m.GetIndex()}
	if kind == raftpb.MsgTimeoutNow {
		return e.roll.cleared
	}
	if kind == raftpb.MsgPreVoteResp && !m.GetReject() {
		// Raft would count backing for an earlier term toward the next.
		return m.GetTerm() > e.raft.node.BasicStatus().GetTerm()
	}
	if kind != raftpb.MsgPreVote && kind != raftpb.MsgVote {
		return true
	}
	term := e.raft.node.BasicStatus().GetTerm()
	if leader := e.raft.leader(); leader != Nobody && !e.raft.leads() && m.GetTerm() > term {
		if from == leader {
			e.loseLeader(Resigned)
		} else if e.silentFor > silenceTicks {
			// The other follower misses the leader too, so a starved seat need not wait its longer time.
			e.loseLeader(Silent)
		}
	}
	if !e.roll.cleared {
		return theirs.compare(e.roll.floor) >= 0
	}
	if kind == raftpb.MsgVote || e.raft.leader() != Nobody {
		return true
	}
	counting := e.pace.ticks < e.countingUntil
	if m.GetTerm() <= term {
		// A refusal would tell it of this term, and it would stand for the next before this one is won.
		return !counting
	}
	e.drain()
	order := e.disk.tail.compare(theirs)
	if order > 0 || order == 0 && counting || e.eager() && cmp.Or(order, from-e.peers.self) > 0 {
		e.campaign()
		e.takeAsBacking(from, m)
		return false
	}
	return true
}

// takeAsBacking counts a weaker rival's pre-vote for this seat. It shows that the rival has no leader
// either, which is all that its answer would, half a round trip later.
func (e *election) takeAsBacking(rival int, m *raftpb.Message) {
	if status := e.raft.node.BasicStatus(); status.RaftState == raft.StatePreCandidate && m.GetTerm() == status.GetTerm()+1 {
		e.step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(raftID(rival)), Term: m.Term})
	}
}
