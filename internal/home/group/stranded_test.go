package group

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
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

// recover takes the command's steps, with the posts of each node in turn.
func (c *cluster) recover(sources ...*node) {
	c.t.Helper()
	ctx, epoch := c.t.Context(), c.netmap.Shards[0].Epoch
	for _, n := range sources {
		c.await(n.name+"'s posts to be recovered", func() bool {
			source, leader := n.host.Load(), c.leader(0)
			if state := source.Sifter().State(0); leader == nil || state.Unsifted || state.Epoch != epoch {
				return false
			} else if source.Recovery(0, epoch).Prepare(ctx, c.netmap.Named(leader.name)) != nil {
				return false
			}
			posts, _, err := source.Recovery(0, epoch).List(nil)
			_, err = leader.host.Load().Recovery(0, epoch).Save(ctx, must(posts, err))
			return err == nil
		})
	}
}

// wantAfterRecovery recovers twice, since that must add nothing.
func (c *cluster) wantAfterRecovery(away []*node, want ...string) {
	c.t.Helper()
	c.recover(slices.Concat(away, away)...)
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
	c.wantAfterRecovery(away, want...)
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
	c.wantAfterRecovery(away, "shared", "kept")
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
	c.wantAfterRecovery(away, "shared", "in their place", "one", "other")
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

func TestTheLeaderJudgesEachPostOfARecoveryAgainAsItSaves(t *testing.T) {
	t.Parallel()
	c, away := strand(t, func(c *cluster) {
		for _, text := range []string{"missing", "retried", "rivalled"} {
			c.saveAs("ada", text)
		}
		c.saveAs("eve", "erased")
	})
	c.start(away[0])
	source := away[0].host.Load()
	c.await("the sifting", func() bool { return source.Sifter().State(0).Due == 4 })
	posts, _, err := source.Recovery(0, 1).List(nil)
	must(0, err)
	c.saveAs("ada", "retried")
	rival := newSend("club", "rivalled", []byte("the rival"))
	rival.Epoch = 1
	c.send(rival)
	c.erase("eve")
	// Any other leader would hand over to the first seat.
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	leader := c.nodes[0].host.Load().Recovery(0, 1)
	want := []wire.Recovered_Verdict{
		wire.Recovered_VERDICT_MISSING, wire.Recovered_VERDICT_SETTLED, wire.Recovered_VERDICT_KEY_TAKEN, wire.Recovered_VERDICT_SETTLED,
	}
	var got []wire.Recovered_Verdict
	c.await("the verdicts", func() bool { got, err = leader.Judge(t.Context(), posts); return err == nil })
	if !slices.Equal(got, want) {
		t.Errorf("the verdicts are %v", got)
	}
	for _, bad := range []*wire.Stranded{{Channel: "club"}, {Channel: "club", Record: posts[0].Record[:40]}, {Record: posts[0].Record}} {
		c.await("a malformed post to be refused", func() bool {
			_, err := leader.Save(t.Context(), []*wire.Stranded{bad})
			problem, _ := errors.AsType[*wire.Problem](err)
			return problem.GetCode() == wire.Code_CODE_INVALID
		})
	}
	if _, err := c.nodes[0].host.Load().Recovery(0, 2).Save(t.Context(), posts); err == nil {
		t.Error("a step for another epoch was taken")
	}
	c.await("the saving", func() bool { _, err = leader.Save(t.Context(), posts); return err == nil })
	c.awaitTexts("shared", "retried", "the rival", "missing")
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
			c.wantAfterRecovery(away[:1], "shared", "first", "second")
		})
	}
}

func TestAnErasureBesideARecoveryLeavesNoPost(t *testing.T) {
	t.Parallel()
	c, away := strand(t, func(c *cluster) {
		for i := range 300 {
			c.saveAs("eve", fmt.Sprint("post ", i))
		}
	})
	c.start(away...)
	var posts []*wire.Stranded
	c.await("the posts to be stranded", func() bool {
		posts, _, _ = away[0].host.Load().Recovery(0, 1).List(nil)
		return len(posts) == 300
	})
	// Otherwise they would add a tombstone for each post that they still keep.
	c.stop(away...)
	leader, saved := c.awaitLeader().host.Load(), make(chan struct{})
	go func() {
		defer close(saved)
		for len(posts) > 0 && t.Context().Err() == nil {
			verdicts, _ := c.awaitLeader().host.Load().Recovery(0, 1).Save(t.Context(), posts)
			posts = posts[len(verdicts):]
		}
	}()
	c.await("the recovery to begin", func() bool { return must(leader.seat(0).disk.Head("club")).ID.Seq() > 1 })
	c.erase("eve")
	<-saved
	c.awaitTexts("shared")
}
