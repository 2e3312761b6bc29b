// Package replica is one seat of a shard's group: Raft, the roll call that guards it, elections
// and group time. It does no IO. A driver feeds it events, and performs what Take returns.
package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// TickInterval is how often the driver calls Tick. Timeouts count ticks, so that a stall of this
// process is not taken for the silence of another.
const TickInterval = 100 * time.Millisecond

// Nobody stands in for a seat's index where there is none.
const Nobody = -1

// Config sets a Replica up.
type Config struct {
	Seat int
	// KeepBytes is how much of the applied log is kept for seats that are behind.
	KeepBytes int
	Rand      *rand.Rand
	Logger    raft.Logger
}

// Saved is what the disk held at the start.
type Saved struct {
	Hard     *savepb.Hard
	Entries  []*raftpb.Entry
	Progress *savepb.Progress
	// SetAside is set while damaged data lies beside it.
	SetAside bool
	// Witnessed comes from outside the data folder, and so outlasts an old or empty one.
	Witnessed Witnessed
}

// Output is the work that a Replica asks for.
type Output struct {
	Messages []Message
	// Writes are done in order, each reported by Written.
	Writes []*Write
	// Applies are done in order, each reported by Applied. They need not be synced.
	Applies []Apply
	// Snapshots are offers to be streamed, each reported by SnapshotEnded.
	Snapshots []Message
	// Losses are for the operator's log.
	Losses []Loss
}

// Message is an envelope for another seat. It may be lost, delayed or reordered.
type Message struct {
	To       int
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
	Epoch   uint32
	Term    uint64
	Leader  int
	Cleared bool
	// Waiting says what keeps the seat from being cleared.
	Waiting string
	// Newcomer is set during a roll call that a second newcomer could stall.
	Newcomer bool
	Space    savepb.Space
	// Settled is set on a leader that has applied all that earlier leaders committed.
	Settled bool
	// Untimed is set on a leader that does not know the time well enough to date a message.
	Untimed bool
	// Open is set on a settled leader that knows the time and is not handing over. It takes proposals.
	Open bool
	// Unbacked is set on a leader that cannot tell whether it still has a follower. Sends must wait.
	Unbacked bool
}

// peer is what a seat knows of another.
type peer struct {
	// boot names the one process whose Raft traffic counts.
	boot uint64
	// called is set once that process has echoed nonce, which then changes.
	called bool
	nonce  uint64
	// cameEmpty is set if that process has said that it has no log.
	cameEmpty bool

	heardAt int
	last    *savepb.Envelope
	// steady counts the ticks for which it has been in touch and willing to lead.
	steady                     int
	snapshotting               bool
	offerAt                    int
	appended, probed, answered appended
	chase                      chase
	lateness                   lateness
}

// Replica is one seat. Its methods are for one goroutine.
type Replica struct {
	config     Config
	layout     Layout
	assignment uint64
	// dormant is set while the disk knows of a later assignment than the map does.
	dormant   bool
	setAside  bool
	witnessed Witnessed
	// spare is the copy from before a force that is kept until the seat has refilled, or zero.
	spare Copy
	// blankTerm is the highest term heard of while no seat had a log. A seat that takes its spare back no longer tells
	// of it, and an epoch that is begun again must not use it twice.
	blankTerm uint64
	// everywhere runs ahead of hard.Everywhere.
	everywhere uint64

	// hard and tail run ahead of the disk; log and progress follow it.
	hard     *savepb.Hard
	tail     Position
	log      *log
	progress *savepb.Progress
	handed   uint64
	writing  []*Write
	applying []func()
	// mostBytes is how far the log may grow for a seat that is behind.
	mostBytes int

	// node is nil until the roll call has been answered.
	node  *raft.RawNode
	peers [netmap.Seats]peer
	roll  rollCall
	vote  election
	reads reads
	clock clock
	pace  pace

	backing backing

	ticks  int
	space  savepb.Space
	strain strain
	doubt  string
	// withheld is as in Withhold.
	withheld string
	out      Output
}

// New starts a seat, which is suspect until its roll call clears it.
func New(config Config, layout Layout, saved Saved) *Replica {
	r := &Replica{config: config, hard: saved.Hard, progress: saved.Progress, handed: saved.Progress.Index, setAside: saved.SetAside}
	r.mostBytes = patience * config.KeepBytes
	r.witnessed, r.everywhere = saved.Witnessed, r.hard.Everywhere
	r.log = &log{base: Position{r.hard.BaseTerm, r.hard.BaseIndex}}
	r.log.append(saved.Entries)
	r.tail = r.log.last()
	r.SetLayout(layout)
	return r
}

// SetTime tells the time, before each round of events. Elapsed comes from a monotonic clock.
func (r *Replica) SetTime(elapsed time.Duration, wall time.Time) {
	r.clock.advance(elapsed, chain.StampAt(wall), r.Leads())
	r.learnTimeFromLog()
}

// SetSleep tells how long the host has slept since New, which elapsed leaves out. It comes before SetTime.
func (r *Replica) SetSleep(slept time.Duration) { r.clock.wake(span(slept)) }

func (r *Replica) learnTimeFromLog() {
	r.clock.passed(r.progress)
	r.clock.prepareAging(r.progress, r.layout.Retention)
}

// Tick marks the passing of TickInterval.
func (r *Replica) Tick() {
	r.vote.silentFor++
	if !r.pace.counts(r.clock.elapsed) {
		// The followers' machines may keep full pace.
		r.out.Messages = append(r.out.Messages, r.Pulses()...)
		return
	}
	r.ticks++
	r.tickRollCall()
	if r.node != nil {
		r.tickElection()
		r.tickRetention()
		r.tickEverywhere()
		r.reads.asked = r.reads.answered
	}
}

// Take returns the work that the events so far have caused.
func (r *Replica) Take() Output {
	r.drain()
	r.askToRead()
	r.drain()
	out := r.out
	r.out = Output{}
	return out
}

// Status describes the seat.
func (r *Replica) Status() Status {
	status := Status{Epoch: r.layout.Epoch, Term: r.hard.Term, Leader: Nobody, Cleared: r.roll.cleared, Waiting: r.roll.waiting, Space: r.space}
	status.Newcomer = r.roll.calling && r.mayBeNewcomer()
	if status.Cleared && r.doubt != "" {
		status.Cleared, status.Waiting = false, r.doubt
	} else if status.Cleared && r.hard.Founding && r.withheld != "" {
		status.Cleared, status.Waiting = false, r.withheld
	}
	if r.node != nil {
		raftStatus := r.node.BasicStatus()
		status.Term, status.Leader = raftStatus.GetTerm(), seatOf(raftStatus.Lead)
		status.Settled = status.Leader == r.config.Seat && r.progress.Term == status.Term
		status.Untimed = status.Leader == r.config.Seat && r.clock.unsure()
		status.Open = status.Settled && !status.Untimed && raftStatus.LeadTransferee == raft.None && r.doubt == ""
		status.Unbacked = status.Leader == r.config.Seat && r.unbacked()
	}
	return status
}

// Progress returns how far the log has been applied.
func (r *Replica) Progress() *savepb.Progress { return r.progress }

func (r *Replica) leader() int {
	if r.node == nil {
		return Nobody
	}
	return seatOf(r.node.BasicStatus().Lead)
}

// Leads reports whether this seat takes itself for the leader.
func (r *Replica) Leads() bool { return r.leader() == r.config.Seat }

// others returns the other two seats.
func (r *Replica) others() [netmap.Seats - 1]int {
	return [...]int{(r.config.Seat + 1) % netmap.Seats, (r.config.Seat + 2) % netmap.Seats}
}

// third returns the seat that is neither this one nor another.
func (r *Replica) third(other int) int { return r.others()[0] + r.others()[1] - other }

func raftID(seat int) uint64 { return uint64(seat + 1) }
func seatOf(id uint64) int   { return int(id) - 1 }

// nonce is never zero, which stands for none.
func (r *Replica) nonce() uint64 { return r.config.Rand.Uint64() | 1 }
