package group

import (
	"slices"
	"testing"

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
