package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func (a *aside) purgeOnce(t *testing.T) {
	ok(a.purge.Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
}

func TestDeletingARetryTakesTheLostPostsTextOutOfAFolder(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	a.purgeOnce(t)
	const inTable, inLog = 1, 22
	for _, i := range []uint64{inTable, inLog} {
		first := must(a.source.Page("club", i, i+1)).Record(i + 1)
		retry := chain.AppendWithID(nil, first, chain.NewID(stampOf(100_000+i), a.number, 1, i))
		ok(Deletions{a.Shard}.Add(apply.NewTombstone("club", retry, nil)))
	}
	a.purgeOnce(t)
	a.wantTexts(t, func(i int) bool { return i == inTable || i == inLog })
}

func TestAFlippedBitKeepsNoDeletedTextInAFolder(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	const deleted = 22
	for _, name := range must(filepath.Glob(a.dir + "/*.log")) {
		end := a.texts[deleted][800:816]
		ok(os.WriteFile(name, bytes.ReplaceAll(must(os.ReadFile(name)), end, append([]byte{end[0] ^ 1}, end[1:]...)), 0o600))
	}
	ok(Deletions{a.Shard}.Add(apply.NewTombstone("club", must(a.source.Page("club", deleted, deleted+1)).Record(deleted+1), nil)))
	a.purgeOnce(t)
	a.wantTexts(t, func(i int) bool { return i == deleted })
}
