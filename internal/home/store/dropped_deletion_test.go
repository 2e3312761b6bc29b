package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestADeletionWhoseEntryAForceDropsGetsTheTimeOfTheForce(t *testing.T) {
	t.Parallel()
	savedAt := func(index uint64) chain.Stamp {
		var batch savepb.Batch
		ok(batch.UnmarshalVTUnsafe(deletion(index, "ada", false, chain.ID{}).Data))
		return chain.Stamp(batch.Stamp) + 1
	}
	now := savedAt(20)
	for name, c := range map[string]struct {
		kept, retried, elsewhere, applied bool
		want                              chain.Stamp
	}{
		"dropped":                     {want: now},
		"committed":                   {kept: true, want: savedAt(3)},
		"dropped, and saved on retry": {retried: true, want: savedAt(5)},
		"in another bridge's log":     {elsewhere: true, want: now},
		"applied by another bridge":   {elsewhere: true, applied: true, want: savedAt(3)},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, vfs.NewMem(), "/data")
			ids := s.posts(2)
			entries := []*raftpb.Entry{deletion(3, "ada", false, ids[0])}
			logger := s
			if c.elsewhere {
				logger = open(t, vfs.NewMem(), "/data")
				logger.posts(2)
			}
			if c.applied {
				logger.commit(entries[0])
			} else {
				ok(logger.Write([]*replica.Write{{Entries: entries}}))
			}
			ok(Deletions{logger.Shard}.AddLogged(1))
			ok(logger.EachTombstone(func(t apply.Tombstone) error { return Deletions{s.Shard}.Add(t) }))
			force := &replica.Rebuild{Found: true, Now: now}
			if c.kept {
				force.Tail = entries
			}
			if c.retried {
				other := open(t, vfs.NewMem(), "/data")
				other.posts(4)
				saved := other.commit(deletion(5, "ada", false, ids[0])).ID
				retry := must(other.Page("club", 0, saved.Seq())).Record(saved.Seq())
				ok(Deletions{s.Shard}.Add(apply.NewTombstone("club", must(s.Page("club", 0, 2)).Record(1), retry)))
			}
			must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 4}, Rebuild: force}))
			if got := must(s.Page("club", 0, 3)).Record(3); got.Deletes() != ids[0] || got.ID().Stamp() != c.want {
				t.Errorf("the deletion of %v has the stamp %d, and not %d", got.Deletes(), got.ID().Stamp(), c.want)
			}
		})
	}
}
