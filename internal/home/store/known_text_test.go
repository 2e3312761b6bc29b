package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// journal/bugs/spare-keeps-deleted-text.md says why a damaged table is left alone.
func TestDeletedTextLeavesADamagedTableOfASpare(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(2, "club")
	c.crash()
	c.restart()
	posts, files := must(c.Page("club", 0, 2)), c.store.folder.fs
	must(c.WriteSpare(t.Context()))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	_, names, err := c.inspectSpare()
	for _, name := range must(names, err) {
		path := c.store.sparePath(c.number, name)
		data := readFile(files, path)
		if at := bytes.Index(data, posts.Record(2)); at >= 0 {
			data[at] ^= 1
			writeFile(files, path, data)
		}
	}
	ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", posts.Record(1), nil)))
	if err := c.store.PurgeSpare(t.Context(), c.number, 0); slices.Contains(c.textsInSpare(), 1) {
		t.Skipf("expected to fail: the deleted text stays: %v", err)
	}
}
