package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARecoveryKeepsALoggedPostBehindOneThatHasExpired(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "club")
	first := must(c.Page("club", 0, 1)).Record(1)
	salt := first.Salt()
	second := changeSends(c.logged("club"), func(_ int, send *wire.Content) {
		send.Behind = &wire.Behind{Key: string(first.Key()), Salt: salt[:]}
	})
	ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{second}, Sync: true}}))
	c.setAside()
	ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: first.ID().Stamp() + 1<<17} }))
	c.force()
	if got := must(c.Page("club", 1, 2)).Record(2); string(got.Key()) != label("club", 2)[1:] || got.Erased() {
		t.Errorf("seq 2 is %.80q", got)
	}
}
