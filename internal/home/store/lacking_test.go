package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// See journal/bugs/logged-post-not-handed-in.md.
func TestALostPostThatIsOnlyLoggedIsHandedInUnlessItWasReplaced(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(2, "ants")
	last := c.logged("ants")
	ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{last}, Sync: true}}))
	for nextTerm, want := range map[uint64]int{last.GetIndex(): 0, last.GetIndex() + 1: 3} {
		offered := 0
		ok(Stranded{
			Terms:   []marks.Mark{{Term: last.GetTerm() + 1, Index: nextTerm, TermStart: nextTerm}},
			MayLack: func(chain.ID) bool { return false },
			Epoch:   1,
			Lacking: func(heads []*savepb.Mark) ([]string, error) {
				channel, err := c.Lacks(heads, 0)
				return []string{channel}, err
			},
			Take: func(page []*savepb.StrandedPost) error { offered += len(page); return nil },
		}.InCopy(t.Context(), c.store, c.number, must(c.store.Copy(c.number))))
		if offered != want {
			t.Errorf("with a next term from entry %d, it offers %d posts", nextTerm, offered)
		}
	}
}
