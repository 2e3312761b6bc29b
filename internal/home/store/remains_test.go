package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnUnfinishedFirstCopyCountsAsHeld(t *testing.T) {
	source, half := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	source.saveInTerm()
	if half.store.MayHoldMessages() {
		t.Error("a new store may hold messages")
	}
	ok(half.Stage(0, "club", must(source.Page("club", 0, 1))))
	if !must(half.store.HasRecords(half.number)) || must(half.store.HasRecords(half.number-1)) || !half.store.MayHoldMessages() {
		t.Error("the staged record is not found in its shard alone")
	}
}
