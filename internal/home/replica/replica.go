// Package replica is one seat of a shard's group: Raft, the roll call that guards it, elections
// and group time. It does no IO. A driver feeds it events, and performs what Take returns.
package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// TickInterval is how often the driver calls Tick. Timeouts count ticks, so that a stall of this
// process is not taken for the silence of another.
const TickInterval = 100 * time.Millisecond

// Nobody stands in for a seat's index where there is none.
const Nobody = -1

// Config sets a Replica up.
type Config struct {
	Self identity.Key
	// KeepBytes is how much of the applied log is kept for seats that are behind.
	KeepBytes int
	Rand      *rand.Rand
	Logger    raft.Logger
	// Mark returns the bridge's own mark of the shard.
	Mark func() marks.Mark
	// Gaps returns those of the applied state.
	Gaps func() apply.Gaps
}

// Saved is what the disk held at the start.
type Saved struct {
	Hard     *savepb.Hard
	Entries  []*raftpb.Entry
	Progress *savepb.Progress
	// SetAside is set while damaged data lies beside it.
	SetAside bool
	// Unvouched is set unless the holders are known to have all that the data has.
	Unvouched bool
	// Witnessed comes from outside the data folder, and so outlasts an old or empty one.
	Witnessed Witnessed
	// Stop is the last that an Output had.
	Stop Stop
}

// Output is the work that a Replica asks for.
type Output struct {
	Messages []Message
	// Writes are done in order, each reported by Written.
	Writes []*Write
	// Applies are done in order, each reported by Applied. They need not be synced.
	Applies []Apply
	// Transfers are to be streamed, each reported by TransferEnded. Cancelled then has the IDs of those to break off.
	Transfers []Transfer
	Cancelled []uint64
	// Inquiries are each reported by InquiryEnded.
	Inquiries []Inquiry
	// Losses are for the operator's log.
	Losses []Loss
	// Undone are marks that the applied log contradicts. The bridge keeps that as proof of a rollback.
	Undone []marks.Mark
	// Stop, if set, is to be stored.
	Stop *Stop
}

// Message is an envelope for another bridge. It may be lost, delayed or reordered.
type Message struct {
	To       identity.Key
	Envelope *savepb.Envelope
}

// Apply is committed entries.
type Apply struct {
	Epoch   uint32
	Entries []*raftpb.Entry
	// Scarce is set on a leader whose third seat does not keep up. Nothing but the witness could then show
	// that the other two disks have gone back, so it must have the entries durably before they are applied.
	Scarce bool
}

// Status is a Replica as seen from outside.
type Status struct {
	Epoch  uint32
	Term   uint64
	Leader int
	// Holders are the bridges in the seats. A vacant seat has the zero key.
	Holders [netmap.Seats]identity.Key
	Cleared bool
	// Waiting says what keeps the seat from being cleared, or a leader from knowing the time.
	Waiting string
	Space   savepb.Space
	// Settled is set on a leader that has applied all that earlier leaders committed.
	Settled bool
	// Untimed is set on a leader that does not know the time well enough to date a message.
	Untimed bool
	// Open is set on a settled leader that knows the time and is not handing over. It takes proposals.
	Open bool
	// Unbacked is set on a leader that cannot tell whether it still has a follower. Sends must wait.
	Unbacked bool
}

// Replica is one seat. Its methods are for one goroutine. Each of its parts has one job, and lists the parts that it uses.
type Replica struct {
	config Config
	out    Output
	// levelEntry is where this seat last proposed a feature level.
	levelEntry Position

	clock     clock
	pace      pace
	peers     peers
	raft      consensus
	disk      disk
	health    health
	vote      election
	late      lateWatch
	strain    strain
	reads     reads
	backing   backing
	roll      rollCall
	members   membership
	copies    copies
	evidence  evidence
	history   history
	sender    sender
	reseat    reseater
	learner   learner
	transfers transfers
	poll      poll
	cold      coldStart
	added     addedBridges
}

// New starts a seat, which is suspect until its roll call clears it.
func New(config Config, layout Layout, saved Saved) *Replica {
	r := &Replica{config: config}
	r.connectParts()
	r.copies.setAside, r.copies.unvouched = saved.SetAside, saved.Unvouched
	r.clock.unpolled, r.added.stop = true, saved.Stop
	r.disk.load(saved)
	r.members.load(config.Self, saved)
	r.disk.mostBytes = patience * config.KeepBytes
	r.evidence.witnessed, r.evidence.everywhere = saved.Witnessed, saved.Hard.Everywhere
	r.SetLayout(layout)
	r.needLevel(saved.Progress.GetLevel())
	return r
}

func (r *Replica) connectParts() {
	r.peers = peers{pace: &r.pace}
	r.raft = consensus{peers: &r.peers}
	r.disk = disk{clock: &r.clock, pace: &r.pace, out: &r.out}
	r.health = health{members: &r.members, clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers, roll: &r.roll}
	r.vote = election{
		config: &r.config, clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers,
		raft: &r.raft, health: &r.health, late: &r.late, reads: &r.reads, roll: &r.roll,
		members: &r.members, sender: &r.sender, strain: &r.strain, out: &r.out, drain: r.drain,
	}
	r.late = lateWatch{
		clock: &r.clock, pace: &r.pace, peers: &r.peers, raft: &r.raft, health: &r.health,
		members: &r.members, disk: &r.disk, roll: &r.roll, vote: &r.vote, out: &r.out,
	}
	r.strain = strain{clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers, raft: &r.raft}
	r.reads = reads{disk: &r.disk, peers: &r.peers, raft: &r.raft, roll: &r.roll, sender: &r.sender}
	r.backing = backing{clock: &r.clock, raft: &r.raft, reads: &r.reads}
	r.roll = rollCall{
		config: &r.config, clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers,
		raft: &r.raft, members: &r.members, copies: &r.copies, evidence: &r.evidence, reads: &r.reads,
		sender: &r.sender, vote: &r.vote, cold: &r.cold, added: &r.added, history: &r.history, drain: r.drain,
	}
	r.history = history{config: &r.config, disk: &r.disk, members: &r.members}
	r.added = addedBridges{
		pace: &r.pace, disk: &r.disk, raft: &r.raft, members: &r.members, history: &r.history, poll: &r.poll, cold: &r.cold, roll: &r.roll, out: &r.out,
	}
	r.poll = poll{pace: &r.pace, members: &r.members, out: &r.out}
	r.cold = coldStart{config: &r.config, clock: &r.clock, members: &r.members, poll: &r.poll, roll: &r.roll}
	r.members = membership{disk: &r.disk}
	r.reseat = reseater{
		clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers, raft: &r.raft, members: &r.members,
		health: &r.health, vote: &r.vote, sender: &r.sender, transfers: &r.transfers, history: &r.history, drain: r.drain,
		logTime: func() { r.WantTime(r.Now().UnixMilli()) },
	}
	r.learner = learner{pace: &r.pace, disk: &r.disk, members: &r.members, roll: &r.roll, sender: &r.sender}
	r.copies = copies{disk: &r.disk, peers: &r.peers, members: &r.members, roll: &r.roll}
	r.evidence = evidence{pace: &r.pace, disk: &r.disk, peers: &r.peers, raft: &r.raft, vote: &r.vote}
	r.sender = sender{
		clock: &r.clock, pace: &r.pace, disk: &r.disk, peers: &r.peers, raft: &r.raft,
		members: &r.members, evidence: &r.evidence, health: &r.health, roll: &r.roll, strain: &r.strain,
		transfers: &r.transfers, out: &r.out,
	}
	r.transfers = transfers{peers: &r.peers, raft: &r.raft, members: &r.members, reseat: &r.reseat, sender: &r.sender, out: &r.out}
}

// SetTime tells the time, before each round of events. Elapsed comes from a monotonic clock.
func (r *Replica) SetTime(elapsed time.Duration, wall time.Time) {
	stamp := chain.StampAt(wall)
	if r.clock.jumps(elapsed, stamp) {
		r.restartAfterJump(elapsed, stamp)
	}
	r.clock.advance(elapsed, stamp, r.Leads())
	r.learnTimeFromLog()
}

// SetSleep tells how long the host has slept since New, which elapsed leaves out. It comes before SetTime.
func (r *Replica) SetSleep(slept time.Duration) { r.clock.wake(span(slept)) }

func (r *Replica) learnTimeFromLog() {
	r.clock.passed(r.disk.progress)
	r.clock.prepareAging(r.disk.progress, r.members.layout.Retention)
}

// Tick marks the passing of TickInterval.
func (r *Replica) Tick() {
	if !r.members.dormant {
		r.late.exchangeTimings()
	}
	r.vote.tickAtFullPace()
	if !r.pace.counts(r.clock.elapsed) {
		// The followers' machines may keep full pace.
		r.out.Messages = append(r.out.Messages, r.Pulses()...)
		return
	}
	if r.members.dormant {
		return
	}
	r.roll.tick()
	r.cold.tick()
	r.added.tick()
	r.tickMove()
	r.learner.apply()
	r.enquire()
	r.reseat.takeAttendance()
	r.reseat.act()
	if r.raft.node != nil {
		r.vote.tick()
		r.tickRetention()
		r.raiseLevel()
		r.evidence.tick()
		r.reads.asked = r.reads.answered
	}
}

// Take returns the work that the events so far have caused.
func (r *Replica) Take() Output {
	r.drain()
	if !r.withholdsReads() {
		r.reads.ask()
	}
	r.drain()
	r.adoptCommitted()
	r.drain()
	r.transfers.cancelStale()
	r.pollClocks()
	out := r.out
	r.out = Output{}
	return out
}

// Status describes the seat.
func (r *Replica) Status() Status {
	status := Status{Epoch: r.members.layout.Epoch, Term: r.disk.hard.Term, Leader: Nobody, Cleared: r.roll.cleared, Waiting: r.roll.waiting, Space: r.health.space}
	status.Holders = r.members.holders()
	if status.Cleared && r.health.doubt != "" {
		status.Cleared, status.Waiting = false, r.health.doubt
	} else if status.Cleared && r.disk.hard.Founding && r.copies.withheld != "" {
		status.Cleared, status.Waiting = false, r.copies.withheld
	}
	if r.raft.node != nil {
		raftStatus := r.raft.node.BasicStatus()
		status.Term, status.Leader = raftStatus.GetTerm(), seatOf(raftStatus.Lead)
		status.Settled = status.Leader == r.peers.self && r.disk.progress.Term == status.Term
		status.Untimed = status.Leader == r.peers.self && r.clock.unsure()
		if status.Untimed && r.clock.tied && status.Cleared {
			status.Waiting = WaitingForClocks
		}
		status.Open = status.Settled && !status.Untimed && raftStatus.LeadTransferee == raft.None && r.health.doubt == ""
		status.Unbacked = status.Leader == r.peers.self && r.backing.unbacked()
	}
	return status
}

// Progress returns how far the log has been applied.
func (r *Replica) Progress() *savepb.Progress { return r.disk.progress }

// Leads reports whether this seat takes itself for the leader.
func (r *Replica) Leads() bool { return r.raft.leads() }

// nonce is never zero, which stands for none.
func (c *Config) nonce() uint64 { return c.Rand.Uint64() | 1 }
