package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A survivor begins its epoch with the entries that it has yet to apply. The seats that it has outlived may have
// committed those, or others in their place, and have told readers that their time was over. So there are three kinds:
//
//   - Those that are known to be committed keep their times.
//   - Those that a mark shows never to have been committed are dropped.
//   - The rest are saved at the present time. Dropping them could lose a saved message, and at their own times a reader could miss them.

// foundingTail returns the entries from which the survivor would begin its epoch now. It needs the term and vote of the old epoch.
func (rc *rollCall) foundingTail(t tally) []*raftpb.Entry {
	if !t.blank || rc.members.layout.Epoch == 0 {
		return nil
	}
	tail := rc.disk.log.after(rc.disk.handed)
	sure := len(tail)
	for sure > 0 && !rc.knowsCommitted(tail[sure-1]) {
		sure--
	}
	doubtful := tail[sure:]
	if dead := slices.IndexFunc(doubtful, rc.knowsReplaced); dead >= 0 {
		doubtful = doubtful[:dead]
	}
	now, _ := rc.clock.agreed(rc.clock.walls())
	keep := span(rc.peers.longestRetention(rc.members.layout.Retention))
	return slices.Concat(tail[:sure], postpone(doubtful, now, keep))
}

// knowsCommitted reports whether an entry, and so every one before it, was committed or bound to be.
func (rc *rollCall) knowsCommitted(entry *raftpb.Entry) bool {
	hard, witnessed := rc.disk.hard, rc.evidence.witnessed
	covers := func(m marks.Mark) bool {
		return m.Epoch == hard.Epoch && m.Term == entry.GetTerm() && m.Index >= entry.GetIndex()
	}
	// Two seats have had an entry that came from its own term's leader, so every later leader has it too.
	fromItsLeader := entry.GetTerm() == hard.Term && hard.Vote != raftID(rc.peers.self) && hard.Vote != ownFormerVote
	return fromItsLeader || entry.GetIndex() <= hard.Everywhere || slices.ContainsFunc(rc.order.Marks, covers) ||
		covers(marks.Mark{Epoch: witnessed.Epoch, Term: witnessed.Term, Index: witnessed.Index})
}

// knowsReplaced reports whether a later term had begun by an entry's place.
func (rc *rollCall) knowsReplaced(entry *raftpb.Entry) bool {
	applied := marks.Of(rc.disk.hard.Epoch, rc.disk.progress)
	return slices.ContainsFunc(rc.order.Marks, func(m marks.Mark) bool {
		return m.Replaces(entry.GetTerm(), entry.GetIndex(), applied)
	})
}

// postpone has each entry stamped just after now, unless they have all expired by then.
func postpone(entries []*raftpb.Entry, now, keep chain.Stamp) []*raftpb.Entry {
	var first, last chain.Stamp
	for _, entry := range slices.Backward(entries) {
		if stamp := chain.Stamp(batchIn(entry).Stamp); stamp != 0 {
			first, last = stamp, max(last, stamp)
		}
	}
	if first == 0 || first > now || keep > 0 && last+keep < now {
		return entries
	}
	moved := slices.Clone(entries)
	for i, entry := range entries {
		if batch := batchIn(entry); batch.Stamp != 0 {
			postponeBatch(batch, max(now.UnixMilli()-chain.Stamp(batch.Stamp).UnixMilli()+1, 0))
			moved[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Data: savepb.Encode(batch)}
		}
	}
	return moved
}

// postponeBatch moves the sends' own deadlines too, so each is decided as it would have been.
func postponeBatch(batch *savepb.Batch, ms int64) {
	by, _ := chain.StampsIn(ms)
	batch.Stamp += uint64(by)
	for i, encoded := range batch.Sends {
		send := new(wire.Content)
		if send.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		send.ExpiresMs, send.AgeMs = send.ExpiresMs+ms, send.AgeMs+uint64(ms)
		if send.Behind.GetLapsesMs() != 0 {
			send.Behind.LapsesMs += ms
		}
		batch.Sends[i] = savepb.Encode(send)
	}
}

func stampsOf(entries []*raftpb.Entry) (stamps []chain.Stamp) {
	for _, entry := range entries {
		stamps = append(stamps, chain.Stamp(batchIn(entry).Stamp))
	}
	return stamps
}

// batchIn returns an empty batch for a garbled entry, which is left for applying to report.
func batchIn(entry *raftpb.Entry) *savepb.Batch {
	batch := new(savepb.Batch)
	if batch.UnmarshalVTUnsafe(entry.Data) != nil {
		return new(savepb.Batch)
	}
	return batch
}
