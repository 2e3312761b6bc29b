package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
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
	// Manifest is an encoded savepb.Manifest, whose records have been staged.
	Manifest []byte
	// Found keeps the state for a new epoch, and applies Tail to it under that epoch.
	Found bool
	Tail  []*raftpb.Entry
}

func (r *Replica) write(w *Write) {
	w.Hard, w.issuedAt, w.began = proto.CloneOf(w.Hard), r.ticks, r.clock.elapsed
	r.writing, r.out.Writes = append(r.writing, w), append(r.out.Writes, w)
}

// afterWrites runs then once the writes so far are done.
func (r *Replica) afterWrites(then func()) {
	if len(r.writing) == 0 {
		then()
		return
	}
	last := r.writing[len(r.writing)-1]
	last.then = append(last.then, then)
}

// Written reports the oldest Write done. For a Rebuild it gives the new progress, and else nil.
func (r *Replica) Written(progress *savepb.Progress) {
	w := r.writing[0]
	if w.Rebuild != nil {
		r.log = &log{base: Position{w.Hard.BaseTerm, w.Hard.BaseIndex}}
		r.progress, r.handed = progress, progress.Index
	}
	r.log.append(w.Entries)
	// The write stays listed while these run, so that what they add keeps its place in line.
	for ; len(w.then) > 0; w.then = w.then[1:] {
		w.then[0]()
	}
	r.writing[0], r.writing = nil, r.writing[1:]
	r.checkFloor()
}

// Applied reports the oldest Apply done.
func (r *Replica) Applied(progress *savepb.Progress) {
	r.progress = progress
	r.applying[0]()
	r.applying[0], r.applying = nil, r.applying[1:]
	r.trimLog()
}

// drain turns all that Raft has ready into output.
func (r *Replica) drain() {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.noteReads(ready.ReadStates)
		r.watchLeader()
		if ready.SoftState != nil {
			r.leaderChanged()
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.store(m)
			case raft.LocalApplyThread:
				r.handed = m.Entries[len(m.Entries)-1].GetIndex()
				r.out.Applies = append(r.out.Applies, Apply{Epoch: r.hard.Epoch, Entries: m.Entries, Scarce: r.scarce()})
				r.applying = append(r.applying, r.responder(m.Responses))
			default:
				r.sendRaft(m)
			}
		}
	}
}

// store leaves the commit index out: the applied index stands in for it at the next start.
func (r *Replica) store(m *raftpb.Message) {
	w := &Write{Entries: m.Entries, Sync: true}
	if m.Term != nil && (m.GetTerm() != r.hard.Term || m.GetVote() != r.hard.Vote) {
		r.hard.Term, r.hard.Vote, w.Hard = m.GetTerm(), m.GetVote(), r.hard
	}
	if m.Snapshot != nil {
		r.tail = Position{m.Snapshot.Metadata.GetTerm(), m.Snapshot.Metadata.GetIndex()}
		r.hard.BaseTerm, r.hard.BaseIndex = r.tail.Term, r.tail.Index
		w.Hard, w.Rebuild = r.hard, &Rebuild{Manifest: m.Snapshot.Data}
	}
	if n := len(m.Entries); n > 0 {
		r.tail = Position{m.Entries[n-1].GetTerm(), m.Entries[n-1].GetIndex()}
	}
	if w.Hard != nil || len(w.Entries) > 0 {
		r.write(w)
	}
	// A pre-vote binds nobody, so its answer need not wait behind a queue of writes as a vote does.
	var preVotes []*raftpb.Message
	for _, response := range m.Responses {
		if answersPreVote(response) {
			preVotes = append(preVotes, response)
		}
	}
	r.afterWrites(r.responder(slices.DeleteFunc(m.Responses, answersPreVote)))
	r.responder(preVotes)()
}

func answersPreVote(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVoteResp }

// responder delivers what waited for some disk work, unless Raft has been restarted since.
func (r *Replica) responder(responses []*raftpb.Message) func() {
	node := r.node
	return func() {
		if node != r.node {
			return
		}
		for _, response := range responses {
			if response.GetTo() == raftID(r.config.Seat) {
				r.stepRaft(response)
			} else {
				r.sendRaft(response)
			}
		}
	}
}

// LogBytes is what the log takes in memory.
func (r *Replica) LogBytes() int { return r.log.bytes }

// ShareLog replaces KeepBytes, and says by how much the log may grow before its bridge's logs are over their budget.
func (r *Replica) ShareLog(keep, spare int) {
	r.config.KeepBytes, r.mostBytes = keep, min(max(r.log.bytes+spare, 4*keep), patience*MostKeepBytes)
	r.trimLog()
}

// trimLog drops applied entries in steps of at least KeepBytes.
func (r *Replica) trimLog() {
	keep := r.config.KeepBytes
	if r.node == nil || r.log.bytes < 2*keep || r.hard.BaseIndex != r.log.base.Index {
		return
	}
	limit := r.progress.Index
	if r.Leads() && r.log.bytes < r.mostBytes {
		r.eachFollower(func(seat int, progress tracker.Progress) {
			if r.inTouch(seat) {
				limit = min(limit, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	if limit <= r.log.base.Index {
		return
	}
	through, dropped := r.log.base.Index, 0
	for _, entry := range r.log.entries {
		if entry.GetIndex() > limit || r.log.bytes-dropped <= keep {
			break
		}
		through, dropped = entry.GetIndex(), dropped+weigh(entry)
	}
	if dropped >= keep {
		r.dropLog(through)
	}
}

func (r *Replica) dropLog(through uint64) {
	r.log.dropThrough(through)
	r.hard.BaseTerm, r.hard.BaseIndex = r.log.base.Term, r.log.base.Index
	r.write(&Write{Hard: r.hard})
}

// ForgetLog drops applied entries that hold deleted text, whoever still lacks them. It calls done
// once the disk has that, or with false if it cannot yet.
func (r *Replica) ForgetLog(through uint64, done func(bool)) {
	if through > r.progress.Index || slices.ContainsFunc(r.writing, func(w *Write) bool { return w.Rebuild != nil }) {
		done(false)
		return
	}
	if through > r.log.base.Index {
		r.dropLog(through)
	}
	r.afterWrites(func() { done(true) })
}

// Ail makes the seat reluctant to lead, as a slow write does, while its state is being mended.
func (r *Replica) Ail() { r.vote.slowUntil = r.clock.elapsed + reluctantTime }

// Founding reports whether this seat began the epoch, and knows of no other that has its data.
func (r *Replica) Founding() bool { return r.hard.Founding }
