package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestADeletionFindsEachPostponedPostByItsLoggedID(t *testing.T) {
	t.Parallel()
	s := forcedWithPostponedPosts(t, vfs.NewMem())
	follow := func(id chain.ID) chain.ID {
		send := &wire.Content{Channel: "club", Payload: id[:]}
		ok(apply.Judge{Find: s.Find, Tombstones: s.Tombstones, PostponedTo: s.PostponedTo, Epoch: 2}.FollowAliases(send, s.progress.Ends))
		return chain.IDFromBytes(send.Payload)
	}
	posts := must(s.Page("club", 0, 6))
	id := func(stamp chain.Stamp, epoch uint32, seq uint64) chain.ID {
		return chain.NewID(stamp, s.number, epoch, seq)
	}
	for _, logged := range []chain.ID{
		posts.Record(1).ID(), id(stampOf(2)+1, 0, 2), id(stampOf(4), 0, 3), id(stampOf(4)+1, 0, 4), id(stampOf(6)+1, 0, 5), id(stampOf(12)+1, 1, 6),
	} {
		if got, want := follow(logged), posts.Record(logged.Seq()).ID(); got != want {
			t.Errorf("%v leads to %v, and not to %v", logged, got, want)
		}
	}
	for _, other := range []chain.ID{id(stampOf(2), 0, 2), id(stampOf(2)+2, 0, 2), id(stampOf(2)+1, 1, 2), id(stampOf(12)+1, 0, 6)} {
		if got := follow(other); got != other {
			t.Errorf("%v, which no post had, leads to %v", other, got)
		}
	}
}
