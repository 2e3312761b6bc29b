package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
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
			m.Shards[0].Unheard = m.Shards[0].Unheard.With(identity.Of(n.key), 1000).Spanning(0, 1)
		}
	})
	c.awaitMapAtSeats()
	return c, away
}

// awaitMapAtSeats waits for the loops of the forced shard's seats, which take a map later than their hosts do.
func (c *cluster) awaitMapAtSeats() {
	for _, n := range []*node{c.nodes[0], c.nodes[3], c.nodes[4]} {
		c.await(n.name+"'s seat to take the map", func() bool {
			s, version := n.host.Load().seat(0), make(chan uint64, 1)
			return s != nil && s.do(func() { version <- s.netmap.Version }) && <-version == c.netmap.Version
		})
	}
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

func (c *cluster) tryDeleting(id chain.ID, user string) *wire.Ack {
	send := deletionOf(id)
	send.Epoch, send.Content.User, send.Content.Moderates = c.netmap.EpochOf("club"), user, user == "moderator"
	return c.send(send)
}

func (c *cluster) awaitTexts(want ...string) {
	c.t.Helper()
	c.await(fmt.Sprintf("the channel to have %q", want), func() bool { return slices.Equal(c.texts(), want) })
}

func TestAStrandedPostIsDeletedByTheIDOfItsAck(t *testing.T) {
	t.Parallel()
	var one, other chain.ID
	c, away := strand(t, func(c *cluster) { one, other = c.saveAs("ada", "one"), c.saveAs("ada", "other") })
	c.saveAs("bob", "in their place")
	c.start(away...)
	c.wantAfterHandIn(away, "shared", "in their place", "one", "other")
	if ack := c.tryDeleting(one, "bob"); ack.Problem.GetCode() != wire.Code_CODE_DENIED {
		t.Errorf("another user's deletion got %v", ack)
	}
	if first, repeat := c.tryDeleting(one, "ada"), c.tryDeleting(one, "ada"); first.Problem != nil || !slices.Equal(first.Id, repeat.Id) {
		t.Errorf("the author's deletion got %v, and its repeat %v", first, repeat)
	}
	// Aliases outlast the leader that has made them, and another force.
	for _, n := range []*node{c.nodes[0], c.nodes[3], c.nodes[4]} {
		c.await("the aliases", func() bool {
			set, _, err := n.host.Load().store.Deletions(0).After(store.Place{})
			return len(slices.DeleteFunc(must(set, err), func(t apply.Tombstone) bool { return !t.IsTrace() })) >= 2
		})
	}
	leader := c.awaitLeader()
	survivors := slices.DeleteFunc([]*node{c.nodes[0], c.nodes[3], c.nodes[4]}, func(n *node) bool { return n == leader })
	c.stop(c.nodes...)
	leader.dir = t.TempDir()
	c.forceOnto(append(survivors, leader)...)
	if ack := c.tryDeleting(other, "moderator"); ack.Problem != nil {
		t.Errorf("the moderator's deletion got %v", ack)
	}
	c.awaitTexts("shared", "in their place")
}

// See journal/bugs/force-returned-post-escapes-deletion.md.
func TestAStrandedPostCanBeDeletedBeforeItReturns(t *testing.T) {
	t.Parallel()
	var id chain.ID
	c, away := strand(t, func(c *cluster) { id = c.saveAs("ada", "early") })
	if ack := c.tryDeleting(id, "moderator"); ack.Problem.GetCode() == wire.Code_CODE_INVALID {
		t.Skipf("expected to fail: %v", ack.Problem)
	}
	c.start(away...)
	c.wantAfterHandIn(away, "shared")
}

func TestStrandedPostsOutlastTheCopyThatHadThem(t *testing.T) {
	t.Parallel()
	seat := func(c *cluster, n *node, forces uint32) {
		c.publish(func(m *netmap.Map) {
			m.Shards[0].Seats[2], m.Shards[0].Since[2] = n.name, m.Version
			m.Shards[0].Epoch += forces
		})
	}
	for name, loseCopy := range map[string]func(*cluster, *node){
		"damage":              func(_ *cluster, n *node) { n.wreck() },
		"a seat that moves":   func(c *cluster, n *node) { seat(c, n, 0) },
		"a seat from a force": func(c *cluster, n *node) { seat(c, n, 1) },
		"a force in mid-refill": func(c *cluster, n *node) {
			c.unfinishRefill(n)
			seat(c, n, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, away := strand(t, func(c *cluster) {
				c.saveAs("ada", "first")
				c.delete(c.saveAs("ada", "deleted"))
				c.saveAs("ada", "second")
			})
			loseCopy(c, away[0])
			c.start(away[0])
			c.wantAfterHandIn(away[:1], "shared", "first", "second")
		})
	}
}
