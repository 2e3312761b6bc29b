package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/replica/savepb"
)

const (
	// silenceTicks without word from the leader end its lease.
	silenceTicks = 7
	// quorumTicks without word from either follower make a leader resign.
	quorumTicks = 10
	// electionTicks, and up to as many again, are left to an election under way.
	electionTicks = 10
	// touchTicks is how recent the last word from a seat must be for it to count as reachable.
	touchTicks = 3
	// steadyTicks is how long the first seat must be willing before it is handed the lead. By then
	// the sends that a failover held up have got through.
	steadyTicks = 50
	retryTicks  = 40
	// A tick that comes lateTicks after the last shows a busy machine, for the next busyTicks.
	lateTicks = 2
	busyTicks = 20

	// A write this slow makes a seat reluctant to lead. A leader waits longer, so that when all
	// three disks stall, it has heard that before it would hand over.
	slowFollowerTicks = 4
	slowLeaderTicks   = 6
	reluctantTicks    = 300
	// With a write stuck for stuckTicks, a leader hands over even to a reluctant seat, if that has
	// had no slow write for recoveredTicks. When every disk is overloaded, none has.
	stuckTicks     = 10
	recoveredTicks = 20
)

// election has the timers that Raft would otherwise draw from a global generator. Only a leader
// ticks Raft. Both followers stand at once, and the rule in mayStep picks between them.
type election struct {
	// leaderAt is the last tick at which a leader was heard, or this seat led.
	leaderAt   int
	quietUntil int
	slowUntil  int
	draining   bool
	tickedAt   time.Duration
	busyUntil  int
	// committed is the leader's commit index a tick ago.
	committed uint64
}

// Drain makes the seat hand the lead over, and take it again only if no other can.
func (r *Replica) Drain() {
	r.vote.draining = true
	if r.Leads() {
		r.handOver()
	}
}

// Disconnected reports that the link from a seat has closed. If that was the leader, its lease ends.
func (r *Replica) Disconnected(seat int) {
	if r.leader() == seat {
		r.loseLeader()
		r.campaignIfDue()
	}
}

// Pulses returns what a driver may send for a leader whose next Tick is late. They put off an
// election, and do nothing else.
func (r *Replica) Pulses() (pulses []Message) {
	for _, seat := range r.others() {
		if boot := r.peers[seat].boot; boot != 0 && r.Leads() {
			pulses = append(pulses, r.address(seat, boot, &savepb.Envelope{Kind: &savepb.Envelope_Pulse{Pulse: r.node.BasicStatus().GetTerm()}}))
		}
	}
	return pulses
}

func (r *Replica) takePulse(from int, term uint64) {
	if r.leader() == from && r.node.BasicStatus().GetTerm() == term {
		r.vote.leaderAt = r.ticks
	}
}

func (r *Replica) loseLeader() {
	_ = r.node.ForgetLeader()
	r.vote.leaderAt, r.vote.quietUntil = r.ticks, 0
}

func (r *Replica) fitness() savepb.Fitness {
	switch {
	case !r.roll.cleared || r.vote.draining || r.space == savepb.Space_SPACE_EXHAUSTED:
		return savepb.Fitness_FITNESS_UNFIT
	case r.ticks < r.vote.slowUntil || r.space != savepb.Space_SPACE_AMPLE:
		return savepb.Fitness_FITNESS_RELUCTANT
	}
	return savepb.Fitness_FITNESS_WILLING
}

func (r *Replica) recovered() bool {
	return r.fitness() == savepb.Fitness_FITNESS_RELUCTANT && r.space == savepb.Space_SPACE_AMPLE &&
		r.ticks >= r.vote.slowUntil-reluctantTicks+recoveredTicks
}

func (r *Replica) inTouch(seat int) bool {
	return r.peers[seat].last != nil && r.ticks-r.peers[seat].heardAt <= touchTicks
}

func (r *Replica) writeTakes(ticks int) bool {
	return len(r.writing) > 0 && r.ticks-r.writing[0].issuedAt >= ticks
}

// allow doubles a timeout on a busy machine, where word may have come and not yet been read.
func (r *Replica) allow(ticks int) int {
	if r.ticks < r.vote.busyUntil {
		return 2 * ticks
	}
	return ticks
}

func (r *Replica) tickElection() {
	if r.vote.tickedAt != 0 && r.clock.elapsed-r.vote.tickedAt > lateTicks*TickInterval {
		r.vote.busyUntil = r.ticks + busyTicks
	}
	r.vote.tickedAt = r.clock.elapsed
	slow := slowFollowerTicks
	if r.Leads() {
		slow = slowLeaderTicks
	}
	if r.writeTakes(r.allow(slow)) {
		r.vote.slowUntil = r.ticks + reluctantTicks
	}
	switch {
	case r.Leads():
		r.tickLeader()
	case r.leader() != Nobody && r.ticks-r.vote.leaderAt > r.allow(silenceTicks):
		r.loseLeader()
	}
	r.campaignIfDue()
}

func (r *Replica) tickLeader() {
	r.vote.leaderAt = r.ticks
	heardAt := 0
	for _, seat := range r.others() {
		p := &r.peers[seat]
		heardAt = max(heardAt, p.heardAt)
		if p.steady++; !r.inTouch(seat) || p.last.Fitness != savepb.Fitness_FITNESS_WILLING {
			p.steady = min(p.steady, 0)
		}
	}
	if r.ticks-heardAt >= r.allow(quorumTicks) {
		r.resign()
		return
	}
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
	r.eachFollower(func(seat int, progress tracker.Progress) {
		p := &r.peers[seat]
		if !r.inTouch(seat) || progress.State != tracker.StateReplicate || p.steady < 0 ||
			progress.Match < r.vote.committed {
			return
		}
		relieves := heir == Nobody && p.last.Recovered && r.writeTakes(stuckTicks)
		if p.last.Fitness > best || relieves || seat == 0 && whole && p.steady >= steadyTicks {
			heir, best = seat, p.last.Fitness
		}
	})
	if heir != Nobody {
		// Sends wait during a handover, so one that fails is not tried again soon.
		r.peers[heir].steady = -retryTicks
		r.node.TransferLeader(raftID(heir))
	}
}

// resign ends this leadership by moving to the next term, as word of that term would.
func (r *Replica) resign() {
	term := r.node.BasicStatus().GetTerm() + 1
	_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raftID(r.others()[0])), Term: &term})
	r.vote.quietUntil = 0
	r.campaign()
}

func (r *Replica) leaderChanged() {
	r.reads.asked = r.reads.answered
	for seat := range r.peers {
		r.peers[seat].steady = 0
	}
}

func (r *Replica) awaitElection() {
	r.vote.quietUntil = r.ticks + electionTicks + r.config.Rand.IntN(electionTicks)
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
	if kind != raftpb.MsgPreVote && kind != raftpb.MsgVote {
		return true
	}
	term := r.node.BasicStatus().GetTerm()
	if from == r.leader() && m.GetTerm() > term {
		r.loseLeader()
	}
	if !r.roll.cleared {
		return theirs.compare(r.roll.floor) >= 0
	}
	if kind == raftpb.MsgVote || r.leader() != Nobody || m.GetTerm() <= term {
		return true
	}
	r.drain()
	order := r.tail.compare(theirs)
	if order > 0 || r.eager() && cmp.Or(order, from-r.config.Seat) > 0 {
		r.campaign()
		return false
	}
	return true
}

func (r *Replica) eachFollower(visit func(seat int, progress tracker.Progress)) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if seatOf(id) != r.config.Seat {
			visit(seatOf(id), progress)
		}
	})
}
