package store

import (
	"crypto/rand"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A refill or a mending can erase a message before the seat has its deletion, which a force then loses. Readers
// that have the text need one, and no other can be saved for an erased message. So the force saves it anew.

// forcingUser signs those deletions, as it does those of the erase command.
const forcingUser = "operator"

// withLostDeletions adds an entry to the rest of a survivor's log, for what neither its channels nor that rest delete.
func (s *Shard) withLostDeletions(epoch uint32, tail []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if len(s.unannounced) == 0 {
		return tail, nil
	}
	changes, err := apply.Replay(s, s.number, epoch, s.progress, tail)
	if err != nil {
		return nil, err
	}
	for _, added := range changes.Runs {
		for _, id := range added.Run.Deleted() {
			delete(s.unannounced, Post{added.Channel, id})
		}
	}
	end, batch := changes.Progress, new(savepb.Batch)
	for _, post := range slices.SortedFunc(maps.Keys(s.unannounced), func(a, b Post) int { return a.ID.Compare(b.ID) }) {
		batch.Sends = append(batch.Sends, savepb.Encode(&wire.Send{
			Channel: post.Channel, Payload: post.ID[:], Deletes: true, Moderates: true,
			User: forcingUser, Key: rand.Text(), Sender: make([]byte, len(identity.Key{})), Salt: make([]byte, chain.SaltBytes),
			ExpiresMs: chain.Stamp(end.Stamp).UnixMilli() + apply.MaxLifetime.Milliseconds(),
		}))
	}
	return append(slices.Clip(tail), &raftpb.Entry{Term: &end.Term, Index: new(end.Index + 1), Data: savepb.Encode(batch)}), nil
}
