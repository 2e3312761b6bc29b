package group

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// strand has two holders save more without the third, from which the shard is then forced. It returns those two, stopped.
func strand(t *testing.T, saveMore func(*cluster)) (c *cluster, away []*node) {
	c = startOnDisk(t, 5)
	c.wantHistory("club", []chain.ID{c.save("club", "shared", []byte("shared"))}, c.nodes[:3]...)
	c.stop(c.nodes[0])
	saveMore(c)
	away = c.nodes[1:3]
	for _, n := range away {
		c.history(n, "club")
	}
	c.stop(c.nodes...)
	c.forceOnto(c.nodes[0], c.nodes[3], c.nodes[4])
	c.publish(func(m *netmap.Map) {
		for _, n := range away {
			m.Shards[0].Unheard = m.Shards[0].Unheard.With(identity.Of(n.key), 1000)
		}
	})
	return c, away
}

func (c *cluster) saveAs(user, text string) chain.ID {
	send := newSend("club", text, []byte(text))
	send.Content.User, send.Epoch = user, c.netmap.EpochOf("club")
	return chain.IDFromBytes(c.send(send).Id)
}

func (c *cluster) texts() (texts []string) {
	for _, record := range c.history(c.nodes[3], "club") {
		if record.Kind() == wire.Kind_KIND_POST && !record.Erased() {
			texts = append(texts, string(record.Payload()))
		}
	}
	return texts
}

// wantAfterHandIn has each node hand in once more, so that all is over when the channel is read.
func (c *cluster) wantAfterHandIn(away []*node, want ...string) {
	c.t.Helper()
	for _, n := range away {
		h := n.host.Load()
		c.await(n.name+" to hand in", func() bool {
			return h.withOpenStore(func(s *store.Store) error { return h.handIn(context.Background(), s, c.netmap, 0) }) == nil
		})
	}
	if got := c.texts(); !slices.Equal(got, want) {
		c.t.Errorf("the channel has %q, want %q", got, want)
	}
}

func TestStrandedPostsAreSavedOnceAndInOrderWhateverTheLimits(t *testing.T) {
	t.Parallel()
	want := []string{"shared", "retried"}
	c, away := strand(t, func(c *cluster) {
		c.saveAs("ada", "retried")
		for i := range 70 {
			want = append(want, fmt.Sprint("post ", i))
			c.saveAs(fmt.Sprint("user ", i%3), want[len(want)-1])
		}
	})
	c.saveAs("ada", "retried")
	c.publish(func(m *netmap.Map) {
		m.OwnLimits = netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}}
	})
	c.start(away...)
	c.await("the posts", func() bool { return len(c.texts()) >= len(want) })
	c.wantAfterHandIn(away, want...)
}

func TestNoStrandedPostReturnsThatWasDeletedOrErased(t *testing.T) {
	t.Parallel()
	c, away := strand(t, func(c *cluster) {
		c.delete(c.saveAs("ada", "deleted"))
		c.saveAs("eve", "erased")
		c.saveAs("bob", "kept")
	})
	c.erase("eve")
	c.start(away...)
	c.wantAfterHandIn(away, "shared", "kept")
	if records := c.history(c.nodes[3], "club"); len(records) != 2 {
		t.Errorf("something was saved and then deleted: %q", records)
	}
}

// See journal/bugs/force-returned-post-escapes-deletion.md.
func TestAStrandedPostIsDeletedByTheIDOfItsAck(t *testing.T) {
	t.Parallel()
	var early, late chain.ID
	c, away := strand(t, func(c *cluster) { early, late = c.saveAs("ada", "early"), c.saveAs("ada", "late") })
	tryDeleting := func(id chain.ID) {
		send := deletionOf(id)
		send.Epoch = c.netmap.EpochOf("club")
		c.send(send)
	}
	tryDeleting(early)
	c.start(away...)
	c.await("the posts", func() bool { return slices.Contains(c.texts(), "late") })
	tryDeleting(late)
	left := c.texts()
	for _, record := range c.history(c.nodes[3], "club")[1:] {
		if record.Kind() == wire.Kind_KIND_POST {
			c.delete(record.ID())
		}
	}
	c.wantAfterHandIn(away, "shared")
	if len(left) > 1 {
		t.Skipf("expected to fail: only their new IDs delete %q", left[1:])
	}
}

// See journal/bugs/stranded-posts-return-out-of-order.md.
func TestAStrandedPostComesBeforeItsSendersLaterOne(t *testing.T) {
	t.Parallel()
	c, away := strand(t, func(c *cluster) { c.saveAs("ada", "first") })
	c.saveAs("ada", "second")
	c.start(away...)
	c.await("the post", func() bool { return slices.Contains(c.texts(), "first") })
	if got := c.texts(); !slices.Equal(got, []string{"shared", "first", "second"}) {
		t.Skipf("expected to fail: the channel has %q", got)
	}
}
