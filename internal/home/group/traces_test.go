package group

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARestoreThatUndoesARetentionUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, 1)
			c.beginAndStopSpares()
			survivor, keeper := c.nodes[0], c.nodes[2]
			ids := []chain.ID{c.save("club", "erased", []byte("1")), c.save("club", "deleted", []byte("2")), c.save("club", "kept", []byte("3"))}
			c.wantHistory("club", ids, c.nodes[:3]...)
			must(0, survivor.host.Load().Backup(t.Context(), "/backup"))
			c.wantHistory("club", append(ids, c.delete(ids[1])), keeper)
			// As from an operator's folder, with no tombstone of the post.
			must(0, keeper.host.Load().store.Deletions(0).Add(apply.NewErasure("ada", ids[0])))
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
			c.await("the tombstone to expire", func() bool {
				return !slices.ContainsFunc(keeper.tombstones(), func(t apply.Tombstone) bool { return t.Channel == "club" })
			})
			c.stop(c.nodes...)
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 0 })
			survivor.dir, c.nodes[1].dir = "/backup", "/new"
			if late {
				c.forceOnto(survivor, c.nodes[1], c.nodes[3])
				c.start(keeper)
				c.await("the deletions", func() bool { return len(c.history(survivor, "club")) == 5 })
			} else {
				c.forceOnto(survivor, c.nodes[1], keeper)
			}
			got := c.history(survivor, "club")
			if len(got) != 5 || !got[0].Erased() || !got[1].Erased() || got[2].Erased() || got[4].Kind() != wire.Kind_KIND_DELETION {
				t.Errorf("the channel has %q", got)
			}
		})
	}
}

func TestALiveBridgeKeepsTheDeletionsInPlaceOfADeadKeeper(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes[:3]...)
	dead := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == keepersOf(c.netmap, 0)[netmap.Seats].Name })
	c.stop(c.nodes[dead])
	c.delete(c.save("club", "secret", nil))
	c.awaitTombstones(1, slices.Delete(slices.Clone(c.nodes), dead, dead+1)...)
	c.start(c.nodes[dead])
	c.awaitTombstones(1, c.nodes[dead])
	c.await("the stand-in to let go", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.tombstones()) == 0 })
	})
}

func TestALeaderDeletesTheFirstCopyOfARetryThatLeftAnOldTrace(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			survivor := c.nodes[0]
			c.wantHistory("club", []chain.ID{c.save("club", "deleted", []byte("1")), c.save("club", "kept", []byte("2"))}, survivor)
			first := c.history(survivor, "club")[0]
			// Another history had lost the post, saved its retry with a fresh salt in epoch 1, and deleted that.
			retry := chain.Fields{
				ID: chain.NewID(chain.StampAt(first.ID().Time().Add(time.Minute)), 0, 1, 1), User: "ada", Key: "deleted", Payload: first.Payload(), Salt: first.Salt(),
			}
			for salt := range chain.Redated(first.Salt(), retry.ID.Stamp()) {
				retry.Salt = salt
			}
			trace := apply.NewTombstone("club", chain.AppendRecord(nil, retry), nil).Under(retry.ID.Stamp() + 1).Message
			tell := func() {
				old := chain.AppendRecord(nil, chain.Fields{ID: trace.ID(), User: string(trace.User()), Key: string(trace.Key())})
				must(0, survivor.host.Load().store.Deletions(0).Add(apply.NewTombstone("", old, nil)))
			}
			if !late {
				tell()
			}
			c.stop(c.nodes...)
			c.publish(func(m *netmap.Map) { m.Shards[0].Epoch = 1 })
			if c.forceOnto(c.nodes...); late {
				tell()
				c.await("the deletion", func() bool { return len(c.history(survivor, "club")) == 3 })
			}
			if got := c.history(survivor, "club"); len(got) != 3 || !got[0].Erased() || got[1].Erased() {
				t.Errorf("the channel has %q", got)
			}
		})
	}
}
