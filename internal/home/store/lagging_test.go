package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func TestAPostThatArrivesBehindItsTombstoneOrTheCutoffIsStagedWithoutItsText(t *testing.T) {
	t.Parallel()
	leader, behind := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	behind.store.folder.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
	ids := leader.posts(5)
	run := must(leader.Page("club", 0, 5))
	ok(Deletions{behind.Shard}.Add(apply.NewTombstone("club", run.Record(4), nil), apply.NewTombstone("other", run.Record(3), nil)))
	ok(behind.EraseAheadOfLog(t.Context(), Place{}, expiry.Cutoff{All: ids[1].Stamp()}))
	ok(behind.Stage(0, "club", run))
	var erased []uint64
	for _, id := range ids {
		if record, hash, err := behind.record("club", id); must(hash, err) != run.HashAt(id.Seq()) {
			t.Errorf("seq %d has another hash", id.Seq())
		} else if record.Erased() {
			erased = append(erased, id.Seq())
		}
	}
	if !slices.Equal(erased, []uint64{1, 4}) {
		t.Errorf("seqs %v are erased", erased)
	}
}
