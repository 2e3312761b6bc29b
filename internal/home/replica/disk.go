package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

const (
	// MostKeepBytes is KeepBytes where memory is ample.
	MostKeepBytes = 8 << 20
	// patience is how many times that a leader keeps for a seat that is catching up.
	patience = 16
)

// Write is one atomic change to the disk.
type Write struct {
	// Rebuild comes first, once all earlier Applies are done, and empties the log.
	Rebuild *Rebuild
	// Hard is nil if it has not changed. Entries up to its base can go.
	Hard *savepb.Hard
	// Entries replace the log from the first one's index on.
	Entries []*raftpb.Entry
	Sync    bool

	issuedAt int
	began    time.Duration
	then     []func()
}

// Rebuild moves the applied state to the base of its Write's Hard. With nothing set, it discards the state.
type Rebuild struct {
	// Manifest is that of a snapshot whose records have been staged.
	Manifest *Manifest
	// Found keeps the state for a new epoch, and applies Tail to it under that epoch.
	Found bool
	Tail  []*raftpb.Entry
	// Logged is the stamp at which Tail ended before any of it was postponed.
	Logged uint64
	// LoggedStamps has the stamp that each of Tail's entries had in the log, for as many as came from there.
	LoggedStamps []chain.Stamp
	// Now is the time of the force, by the seats' clocks.
	Now chain.Stamp
}

// disk is what the seat has stored, and the work that is on its way there.
type disk struct {
	clock *clock
	pace  *pace
	out   *Output

	// hard and tail run ahead of the disk; log and progress follow it.
	hard     *savepb.Hard
	tail     Position
	log      *log
	progress *savepb.Progress
	handed   uint64
	writing  []*Write
	applying []func()
	backlog  backlog
	// offered belongs to the last snapshot that Raft was given.
	offered *Manifest
	// mostBytes is how far the log may grow for a seat that is behind.
	mostBytes int
}

// backlog times how long the seat takes to apply what it knows to be committed.
type backlog struct {
	goal  uint64
	setAt int
	began time.Duration
}

func (d *disk) load(saved Saved) {
	d.hard, d.progress, d.handed = saved.Hard, saved.Progress, saved.Progress.Index
	d.log = &log{base: Position{d.hard.BaseTerm, d.hard.BaseIndex}}
	d.log.append(saved.Entries)
	d.tail = d.log.last()
	d.clock.stalls.told(d.hard.Stalls)
}

func (d *disk) writeTakes(ticks int) bool {
	if len(d.writing) == 0 {
		return false
	}
	w := d.writing[0]
	return d.pace.ticks-w.issuedAt >= ticks && !d.pace.excusesWrite(ticks, d.clock.elapsed-w.began)
}

func (d *disk) applyTakes(ticks int) bool {
	b := d.backlog
	return d.pace.ticks-b.setAt >= ticks*applySlack && !d.pace.excusesWrite(ticks*applySlack, d.clock.elapsed-b.began)
}

func (d *disk) takes(ticks int) bool { return d.writeTakes(ticks) || d.applyTakes(ticks) }

func (d *disk) write(w *Write) {
	w.Hard, w.issuedAt, w.began = proto.CloneOf(w.Hard), d.pace.ticks, d.clock.elapsed
	d.writing, d.out.Writes = append(d.writing, w), append(d.out.Writes, w)
}

// afterWrites runs then once the writes so far are done.
func (d *disk) afterWrites(then func()) {
	if len(d.writing) == 0 {
		then()
		return
	}
	last := d.writing[len(d.writing)-1]
	last.then = append(last.then, then)
}

// Written reports the oldest Write done. For a Rebuild it gives the new progress, and else nil.
func (r *Replica) Written(progress *savepb.Progress) {
	w := r.disk.writing[0]
	if r.late.noteWritten(w); w.Rebuild != nil {
		r.disk.log = &log{base: Position{w.Hard.BaseTerm, w.Hard.BaseIndex}}
		r.disk.progress, r.disk.handed = progress, progress.Index
	}
	r.disk.log.append(w.Entries)
	// The write stays listed while these run, so that what they add keeps its place in line.
	for ; len(w.then) > 0; w.then = w.then[1:] {
		w.then[0]()
	}
	r.disk.writing[0], r.disk.writing = nil, r.disk.writing[1:]
	r.roll.checkFloor()
}

// Applied reports the oldest Apply done.
func (r *Replica) Applied(progress *savepb.Progress) {
	newTerm := progress.Term != r.disk.progress.Term
	r.disk.progress = progress
	r.disk.applying[0]()
	r.disk.applying[0], r.disk.applying = nil, r.disk.applying[1:]
	if newTerm {
		// A dead leader's seat is vacated ahead of the sends that have waited for its successor.
		r.reseat.act()
	}
	r.trimLog()
}

// LogBytes is what the log takes in memory.
func (r *Replica) LogBytes() int { return r.disk.log.bytes }

// ShareLog replaces KeepBytes, and says by how much the log may grow before its bridge's logs are over their budget.
func (r *Replica) ShareLog(keep, spare int) {
	r.config.KeepBytes, r.disk.mostBytes = keep, min(max(r.disk.log.bytes+spare, 4*keep), patience*MostKeepBytes)
	r.trimLog()
}

// trimLog drops applied entries in steps of at least KeepBytes.
func (r *Replica) trimLog() {
	keep := r.config.KeepBytes
	if r.raft.node == nil || r.disk.log.bytes < 2*keep || r.disk.hard.BaseIndex != r.disk.log.base.Index {
		return
	}
	limit := r.disk.progress.Index
	if r.Leads() && r.disk.log.bytes < r.disk.mostBytes {
		if r.pace.ticks < r.reseat.seatedBy {
			limit = min(limit, r.reseat.copied)
		}
		r.raft.eachFollower(func(seat int, progress tracker.Progress) {
			if r.peers.inTouch(seat) {
				limit = min(limit, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	if limit <= r.disk.log.base.Index {
		return
	}
	through, dropped := r.disk.log.base.Index, 0
	for _, entry := range r.disk.log.entries {
		if entry.GetIndex() > limit || r.disk.log.bytes-dropped <= keep {
			break
		}
		through, dropped = entry.GetIndex(), dropped+weigh(entry)
	}
	if dropped >= keep {
		r.disk.dropLog(through)
	}
}

func (d *disk) dropLog(through uint64) {
	d.log.dropThrough(through)
	d.hard.BaseTerm, d.hard.BaseIndex = d.log.base.Term, d.log.base.Index
	d.write(&Write{Hard: d.hard})
}

// ForgetLog drops applied entries that hold deleted text, whoever still lacks them. It calls done
// once the disk has that, or with false if it cannot yet.
func (r *Replica) ForgetLog(through uint64, done func(bool)) {
	if through > r.disk.progress.Index || slices.ContainsFunc(r.disk.writing, func(w *Write) bool { return w.Rebuild != nil }) {
		done(false)
		return
	}
	if through > r.disk.log.base.Index {
		r.disk.dropLog(through)
	}
	r.disk.afterWrites(func() { done(true) })
}

// Founding reports whether this seat began the epoch, and knows of no other that has its data.
func (r *Replica) Founding() bool { return r.disk.hard.Founding }
