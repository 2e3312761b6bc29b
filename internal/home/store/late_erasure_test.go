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

func TestALateErasureTellsPostponedPostsFromBeforeItAndAfterIt(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "applied", nil)
	// They were logged at the times 2 and 6, on either side of the erasure, and are postponed to 10 and 11.
	tail := []*raftpb.Entry{s.entry(1, 10, "club", "before", []byte("erased")), s.entry(1, 11, "club", "after", []byte("kept"))}
	tail[0].Index, tail[1].Index = new(uint64(2)), new(uint64(3))
	force := &replica.Rebuild{Found: true, Tail: tail, Logged: uint64(stampOf(6))}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 4}, Rebuild: force}))
	ok(s.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(stampOf(4), s.number, 0, 0))}))
	deleted := func(key string) bool {
		name := apply.Name{Channel: "club", User: "ada", Key: key}
		if must(s.Find(name)) == nil {
			t.Fatalf("the post %q was not saved", key)
		}
		return len(must(s.Tombstones(name))) > 0
	}
	if !deleted("applied") || deleted("after") {
		t.Fatal("the erasure has missed an applied post, or has taken a later one")
	}
	if deleted("before") {
		t.Fatal("this has been mended, so make it an ordinary test")
	}
	t.Skip("expected to fail, see journal/bugs/force-late-erasure-misses-unapplied.md: the earlier post stays")
}
