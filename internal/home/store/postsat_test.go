package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACountOfPostsGoesOnWhereTheLastRequestStopped(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for index := uint64(1); index < 20; index += 2 {
		s.commit(deletion(index+1, "ada", true, s.commit(slowEntry(index, "club", 0)).ID))
	}
	v := must(s.View())
	defer v.Close()
	iterator := must(v.moment.NewIter(&pebble.IterOptions{}))
	defer iterator.Close()
	for seq := range uint64(21) {
		const allowed = 3
		for requests := uint64(1); ; requests++ {
			f := finder{channel: must(s.channel(v.moment, "club")), name: "club", view: v, iterator: iterator}
			posts := f.postsAt(seq, new(uint64(allowed)))
			if f.err != nil || f.undecided != (seq > 0 && seq+allowed*requests < 20) || !f.undecided && *posts != (seq+1)/2 {
				t.Fatalf("request %d counts %d posts at seq %d, undecided: %v, error: %v", requests, *posts, seq, f.undecided, f.err)
			}
			if !f.undecided {
				break
			}
		}
	}
}
