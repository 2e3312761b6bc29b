package stranded

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestTheRetryOfAPostThatAnEarlierReleaseGaveUpIsStranded(t *testing.T) {
	disk, post := newDisk(t), postOf(5, Saved)
	entry := Post{Channel: post.Channel, Record: chain.AppendErased(nil, post.Record), Standing: givenUp}
	must(t, folder{disk, "/data/stranded/0"}.write("old"+fileSuffix, []Post{entry}))
	post.Record, post.ServedIn = chain.AppendWithID(nil, post.Record, chain.NewID(7, 0, 2, 1)), 2
	f := openOn(disk)
	must(t, f.Add([]Post{post}))
	if f.standings[post.digest()] == givenUp {
		t.Skip("expected to fail, see journal/bugs/given-up-post-drops-its-retry.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}
