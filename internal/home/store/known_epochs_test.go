package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func TestAnErasureOnTheOldSideOfAForceReachesAnEarlierPostThatTheForcedSideServes(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(1)
	s.save("club", "k", []byte("text"))
	ok(s.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(stampOf(1000), s.number, 0, 1))}))
	if len(must(s.Tombstones(apply.Name{Channel: "club", User: "ada", Key: "k"}))) == 0 {
		t.Skip("expected to fail, see journal/bugs/erasure-misses-higher-epoch.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}

func TestAHeldKeyStopsARepeatThatNamesItsMessagesIDAfterAMove(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	moved := s.save("club", "k", []byte("text"))
	heldAbout := func(id chain.ID) bool {
		write := keyed.Write{Name: "edit", About: id, Value: []byte("old")}.Content(clubLog, "edit-1")
		judge := s.judge()
		write.User, judge.Import = "ada", &savepb.Import{HoldsKeys: true}
		return must(judge.UsedKey(write)).Decided()
	}
	exported := chain.NewID(moved.Stamp(), 0, 0, moved.Seq())
	key := keyed.Write{Name: "edit", About: exported}.Content(clubLog, "edit-1").Key
	stranded := apply.NewTombstone(clubLog, chain.AppendRecord(nil, chain.Fields{ID: exported, User: "ada", Key: key}), nil)
	ok(Deletions{s.Shard}.Add(apply.HoldHashedKey(stranded.KeyHash(), moved)))
	if !heldAbout(exported) {
		t.Fatal("the key is not even held under the exported ID")
	} else if !heldAbout(moved) {
		t.Skip("expected to fail, see journal/bugs/move-held-key-misses-rewritten-id.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}
