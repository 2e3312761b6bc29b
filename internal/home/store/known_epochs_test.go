package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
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
