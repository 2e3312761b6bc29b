package store

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
)

// ReplacedBy returns the logged posts that some writes would take off the disk unapplied, as doubtful ones. Raft replaces only
// what was never committed, unless the other two disks have gone back. It belongs before the writes, in their goroutine.
func (s *Shard) ReplacedBy(writes ...*replica.Write) (posts []stranded.Post, _ error) {
	from := uint64(math.MaxUint64)
	var staying []*raftpb.Entry
	for _, w := range writes {
		if w.Rebuild != nil {
			var progress savepb.Progress
			if err := s.read(s.store.db, kindProgress, &progress); err != nil {
				return nil, err
			}
			from, staying = min(from, progress.Index+1), w.Rebuild.Tail
		} else if len(w.Entries) > 0 {
			from = min(from, w.Entries[0].GetIndex())
		}
	}
	if from > s.last {
		return nil, nil
	}
	stays := map[sendContent]bool{}
	for _, entry := range staying {
		for channel, record := range apply.LoggedRecords(entry.Data) {
			stays[sendOf(channel, record)] = true
		}
	}
	err := s.store.scan(s.store.db, s.logKey(from), s.logKey(s.last+1), func(_, value []byte) (bool, error) {
		posts = append(posts, doubtfulPostsIn(s.number, slices.Clone(value))...)
		return true, nil
	})
	return slices.DeleteFunc(posts, func(post stranded.Post) bool {
		return stays[sendOf(post.Channel, post.Record)]
	}), err
}

// sendContent stays the same when a force postpones its entry.
type sendContent struct {
	name    apply.Name
	payload string
}

func sendOf(channel string, record chain.Record) sendContent {
	return sendContent{apply.NameOfRecord(channel, record), string(record.Payload())}
}
