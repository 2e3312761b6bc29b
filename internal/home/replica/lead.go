package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Now returns group time: exact on the leader, an estimate elsewhere.
func (r *Replica) Now() chain.Stamp {
	if r.Leads() {
		// It may have been elected since SetTime.
		r.clock.advance(r.clock.elapsed, r.clock.wall, true)
	}
	return r.clock.now
}

// Trusted returns the time by which grants are judged. It is group time, but for a while after a step of the wall clocks.
func (r *Replica) Trusted() chain.Stamp {
	now := r.Now()
	return cmp.Or(r.clock.trusted, now)
}

// Propose logs sends as one entry and returns its index. The seat must be Open.
func (r *Replica) Propose(sends []*wire.Content) (uint64, error) {
	batch := &savepb.Batch{Sends: make([][]byte, len(sends))}
	for i, s := range sends {
		batch.Sends[i] = savepb.Encode(s)
	}
	return r.ProposeBatch(batch)
}

// ProposeBatch dates an entry, and is otherwise like Propose.
func (r *Replica) ProposeBatch(batch *savepb.Batch) (uint64, error) {
	// It may have settled since SetTime.
	r.learnTimeFromLog()
	stamp := r.Now()
	layout := r.members.layout
	r.clock.date(batch, layout, r.peers.longestRetention(layout.Retention), r.peers.agreedRetentions(layout, r.disk.progress))
	if err := r.raft.node.Propose(savepb.Encode(batch)); err != nil {
		return 0, err
	}
	r.clock.proposed = stamp
	r.drain()
	return r.disk.tail.Index, nil
}

// WantTime asks for committed group time to reach ms. The caller repeats it until that has happened.
func (r *Replica) WantTime(ms int64) {
	switch leader := r.raft.leader(); {
	case leader == Nobody:
	case leader != r.peers.self:
		r.sender.send(leader, r.peers.of[leader].boot, &savepb.Envelope{Kind: &savepb.Envelope_WantTimeMs{WantTimeMs: ms}})
	case r.Status().Open && r.Now().UnixMilli() >= ms && r.latestStamp().UnixMilli() < ms:
		_, _ = r.Propose(nil)
	}
}

// latestStamp is the newest stamp that is committed, or on its way to that.
func (r *Replica) latestStamp() chain.Stamp {
	if r.disk.tail.Index > r.disk.progress.Index {
		return max(r.clock.proposed, chain.Stamp(r.disk.progress.Stamp))
	}
	return chain.Stamp(r.disk.progress.Stamp)
}

// SweepInterval is how often expired messages are looked for.
func SweepInterval(retention time.Duration) time.Duration {
	return min(max(retention/10, time.Second), 30*time.Second)
}

// tickRetention keeps the cutoff moving on an idle shard.
func (r *Replica) tickRetention() {
	if r.members.layout.Retention > 0 && r.Leads() {
		r.WantTime(r.Now().UnixMilli() - SweepInterval(r.members.layout.ShortestRetention()).Milliseconds())
	}
}

// Holders returns the seats that have synced a committed entry, if this settled leader has.
// There are at least two.
func (r *Replica) Holders(index uint64) []int {
	holders := []int{r.peers.self}
	r.raft.eachFollower(func(seat int, progress tracker.Progress) {
		if progress.Match >= index {
			holders = append(holders, seat)
		}
	})
	return holders
}

// Committed returns the leader's commit index.
func (r *Replica) Committed() uint64 { return r.raft.committed() }
