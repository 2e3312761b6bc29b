package group

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// openShard opens the data of a stopped node.
func (c *cluster) openShard(n *node) (_ *store.Shard, _ replica.Saved, release func()) {
	folder := must(store.Lock(vfs.Default, n.dir))
	s := must(folder.Open(c.netmap, slog.New(slog.DiscardHandler)))
	shard, saved, err := s.Load(0)
	return must(shard, err), saved, func() { must(0, errors.Join(s.Close(), folder.Close())) }
}

// unfinishRefill leaves a stopped node's posts as a refill stages them.
func (c *cluster) unfinishRefill(n *node) {
	shard, saved, release := c.openShard(n)
	defer release()
	posts := must(shard.Page("club", 0, must(shard.Head("club")).ID.Seq()))
	saved.Hard.BaseIndex, saved.Hard.BaseTerm, saved.Hard.Everywhere = 0, 0, 0
	must(shard.Rebuild(&replica.Write{Hard: saved.Hard, Rebuild: new(replica.Rebuild)}))
	must(0, shard.Stage(0, "club", posts))
}

// logPost puts a post at the end of a stopped node's log, in a term that the first seat has led.
// It returns the ID that its ack would have.
func (c *cluster) logPost(n *node, text string) chain.ID {
	shard, saved, release := c.openShard(n)
	defer release()
	send := newSend("club", text, []byte(text)).Content
	send.ExpiresMs = chain.Stamp(saved.Progress.Stamp).Time().Add(time.Second).UnixMilli()
	batch := &savepb.Batch{Sends: [][]byte{savepb.Encode(send)}, Stamp: saved.Progress.Stamp + 1}
	index := saved.Hard.BaseIndex + uint64(len(saved.Entries)) + 1
	entry := &raftpb.Entry{Term: &saved.Hard.Term, Index: &index, Data: savepb.Encode(batch)}
	saved.Hard.Vote = 1
	must(0, shard.Write([]*replica.Write{{Hard: saved.Hard, Entries: []*raftpb.Entry{entry}, Sync: true}}))
	rest := append(saved.Entries[saved.Progress.Index-saved.Hard.BaseIndex:], entry)
	return must(apply.Entries(shard, 0, 0, saved.Progress, rest)).Outcomes[index][0].ID
}

func TestAPostThatAForcePostponesIsDeletedByTheIDOfItsAck(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 5)
	c.wantHistory("club", []chain.ID{c.save("club", "shared", []byte("shared"))}, c.nodes[:3]...)
	c.stop(c.nodes...)
	acked := c.logPost(c.nodes[0], "secret")
	c.logPost(c.nodes[0], "kept")
	c.forceOnto(c.nodes[0], c.nodes[3], c.nodes[4])
	c.awaitTexts("shared", "secret", "kept")
	if now := c.history(c.nodes[3], "club")[1].ID(); now.Stamp() <= acked.Stamp() {
		t.Fatalf("the force has saved %v as %v", acked, now)
	}
	if ack := c.tryDeleting(acked, "eve"); ack.Problem.GetCode() != wire.Code_CODE_DENIED {
		t.Errorf("another user's deletion got %v", ack)
	}
	if ack := c.tryDeleting(chain.NewID(acked.Stamp(), 0, 0, acked.Seq()+1), "moderator"); ack.Problem == nil {
		t.Error("an ID that no post had has deleted one")
	}
	if first, repeat := c.tryDeleting(acked, "moderator"), c.tryDeleting(acked, "moderator"); first.Problem != nil || !slices.Equal(first.Id, repeat.Id) {
		t.Fatalf("the deletion got %v, and its repeat %v", first, repeat)
	}
	c.awaitTexts("shared", "kept")
}

// returnUnseated has a seat stop with a post in its log that the others lack, and come back once it has been replaced.
func returnUnseated(t *testing.T, seat int) (*cluster, *node) {
	c := startOnDisk(t, 4)
	former, first := c.nodes[seat], []chain.ID{c.save("club", "shared", nil)}
	c.wantHistory("club", first, c.nodes[:3]...)
	c.stop(former)
	c.logPost(former, "last")
	c.publish(func(m *netmap.Map) { m.Shards[0].Seats[seat], m.Shards[0].Since[seat] = c.nodes[3].name, m.Version })
	c.awaitCleared(c.nodes[3])
	c.wantHistory("club", first, c.nodes[3])
	c.start(former)
	c.await("its data to be left over", func() bool {
		all := former.host.Load().leftovers.Load()
		return all != nil && (*all)[0] != nil
	})
	c.publish(func(m *netmap.Map) { m.Shards[0].Seen = m.Version })
	c.served.Store(true)
	return c, former
}

func TestAFormerLeadersDataGoesAlthoughItsLastPostReachedNobody(t *testing.T) {
	t.Parallel()
	c, former := returnUnseated(t, 0)
	c.await("the copy to go", func() bool {
		_, held := former.copyOfShard()
		return !held
	})
}
