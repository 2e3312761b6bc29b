package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func TestHoldersMustHaveWhatAFormerSeatHasCommittedAndNotApplied(t *testing.T) {
	t.Parallel()
	former, holder := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	former.save("club", "a", nil)
	holder.save("club", "a", nil)
	ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{former.entry(1, 2, "club", "b", nil), former.entry(1, 3, "club", "replaced", nil)}}}))
	heads := must(former.store.LoggedHeads(former.number, []marks.Mark{{Term: 1, Index: 2}, {Term: 2, Index: 9, TermStart: 3}}))
	if lacks := must(holder.Lacks(heads, expiry.Cutoff{})); lacks != "club" {
		t.Errorf("a holder that has gone back lacks %q", lacks)
	}
	holder.save("club", "b", nil)
	if lacks := must(holder.Lacks(heads, expiry.Cutoff{})); lacks != "" {
		t.Errorf("a holder with all that was committed lacks %q", lacks)
	}
}

func TestHoldersThatHaveGoneBackMustHaveAllOfAFormerSeatsLog(t *testing.T) {
	t.Parallel()
	former, holder := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	former.save("club", "a", nil)
	holder.save("club", "a", nil)
	ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{former.entry(1, 2, "club", "b", nil)}}}))
	for mark, want := range map[marks.Mark]string{
		// Only this one contradicts what the seat has applied.
		{Term: 2, Index: 9, TermStart: 1}:           "club",
		{Term: 2, Index: 9, TermStart: 2}:           "",
		{Term: 3, Index: 9, TermStart: 5}:           "",
		{Epoch: 1, Term: 2, Index: 9, TermStart: 1}: "",
		{}: "",
	} {
		if lacks := must(holder.Lacks(must(former.store.LoggedHeads(former.number, []marks.Mark{mark})), expiry.Cutoff{})); lacks != want {
			t.Errorf("beside the mark %+v, the holder lacks %q", mark.Encode(), lacks)
		}
	}
}

func TestEntriesWithoutRecordsLeaveNothingBeyondACopysHeads(t *testing.T) {
	t.Parallel()
	former := open(t, vfs.NewMem(), "/data")
	former.save("club", "a", nil)
	level := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(2)), Data: savepb.Encode(&savepb.Batch{Level: 1})}
	ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{level}}}))
	if must(former.store.HasMoreThanHeads(former.number, 2)) {
		t.Error("a feature level counts as a message")
	}
	if !must(former.store.HasMoreThanHeads(former.number, 9)) {
		t.Error("a copy that ends past its log, as a spare does, has only its heads")
	}
	ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{former.entry(1, 3, "club", "b", nil)}}}))
	if !must(former.store.HasMoreThanHeads(former.number, 3)) {
		t.Error("a post that is only in the log does not count")
	}
}
