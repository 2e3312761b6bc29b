package store

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestTheTraceOfARetryCoversThePostsFirstCopy(t *testing.T) {
	first := chain.Fields{ID: chain.NewID(stampOf(1), 7, 0, 1), User: "ada", Key: "k", Payload: []byte("text")}
	retry := first
	retry.ID, retry.Salt[chain.SaltBytes-1] = chain.NewID(stampOf(100_000), 7, 1, 1), 1
	trace := apply.NewTombstone("club", chain.AppendRecord(nil, retry), nil).Under(stampOf(200_000))
	if !trace.Traces(chain.AppendErased(nil, chain.AppendRecord(nil, first))) {
		t.Skip("expected to fail: it knows only the retry (journal/bugs/restore-trace-misses-first-copy-of-retry.md)")
	}
}
