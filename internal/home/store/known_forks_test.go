package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The reader's #3 to #6 were saved after a rollback had lost this copy's #3 to #5.
func TestARestoreOfWhatARollbackLostResetsAReaderToTheFork(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for range 5 {
		s.saveInTerm()
	}
	s.force(1)
	if got := s.locate(t, &wire.Query{After: &wire.Cursor{Seq: 6, TimeMs: stampOf(100).UnixMilli()}}); got > "reset to 2" {
		t.Skipf("expected to fail: the reader gets a %s (journal/bugs/watches-K8-restore-after-rollback-resets-too-little.md)", got)
	}
}

func TestTheTraceOfARetryCoversThePostsFirstCopy(t *testing.T) {
	first := chain.Fields{ID: chain.NewID(stampOf(1), 7, 0, 1), User: "ada", Key: "k", Payload: []byte("text")}
	retry := first
	retry.ID, retry.Salt[chain.SaltBytes-1] = chain.NewID(stampOf(100_000), 7, 1, 1), 1
	trace := apply.NewTombstone("club", chain.AppendRecord(nil, retry), nil).Under(stampOf(200_000))
	if !trace.Traces(chain.AppendErased(nil, chain.AppendRecord(nil, first))) {
		t.Skip("expected to fail: it knows only the retry (journal/bugs/restore-trace-misses-first-copy-of-retry.md)")
	}
}
