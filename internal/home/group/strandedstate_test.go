package group

import (
	"bytes"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c *cluster) writeUnder(key string, w keyed.Write) *wire.Problem {
	c.t.Helper()
	send, content := newSend("club", "", nil), w.Content("club", key)
	send.Epoch, send.Content.Salt = c.netmap.Shards[0].Epoch, make([]byte, chain.SaltBytes)
	send.Content.Kind, send.Content.Key, send.Content.Payload = content.Kind, content.Key, content.Payload
	return c.send(send).Problem
}

func (c *cluster) awaitNoneStranded(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.await(n.name+" to drop its stranded posts", func() bool {
			sifter := n.host.Load().Sifter()
			return sifter.AskAgain(c.t.Context(), 0) == nil && !sifter.State(0).Unsifted && sifter.Files(0).IsEmpty()
		})
	}
}

func TestTheRepeatOfAStrandedWriteThatHasBeenReplacedOrClearedWritesNothing(t *testing.T) {
	t.Parallel()
	names := []string{"cleared there", "cleared when stranded", "replaced since", "replaced there"}
	writeFirst := func(c *cluster) {
		for _, name := range names {
			if problem := c.writeUnder("first", keyed.Write{Name: name, Value: []byte("first")}); problem != nil {
				t.Fatal(problem)
			}
		}
	}
	c, away := strand(t, func(c *cluster) {
		writeFirst(c)
		c.write("ada", keyed.Write{Name: "cleared there", Clears: true})
		c.set("ada", "replaced there", "second")
		c.wantState("cleared when stranded/ada=first replaced since/ada=first replaced there/ada=second", c.nodes[1:3]...)
	})
	c.set("ada", "replaced since", "second")
	c.start(away...)
	for _, n := range away {
		c.await(n.name+" to sift", func() bool { return !n.host.Load().Sifter().Files(0).IsEmpty() })
	}
	c.write("ada", keyed.Write{Name: "cleared when stranded", Clears: true})
	c.recover(away...)
	c.awaitNoneStranded(away...)
	c.recover(away...)
	writeFirst(c)
	if problem := c.writeUnder("first", keyed.Write{Name: "replaced there", Value: []byte("another")}); problem.GetCode() != wire.Code_CODE_KEY_REUSED {
		t.Errorf("another value under the key got %v", problem)
	}
	for _, name := range names {
		send, content := newSend("club", "", nil), keyed.Write{Name: name, Value: []byte("another")}.Content("club", "first")
		content.User, content.Salt, content.ExpiresMs = send.Content.User, bytes.Repeat([]byte{1}, chain.SaltBytes), send.Content.ExpiresMs
		content.Sender = bytes.Repeat([]byte{2}, len(send.Content.Sender))
		send.Epoch, send.Content = c.netmap.Shards[0].Epoch, content
		if problem := c.send(send).Problem; !problem.GetSuperseded() {
			t.Errorf("%s: another device's value under the key got %v", name, problem)
		}
	}
	c.wantState("replaced since/ada=second replaced there/ada=second", c.nodes[3])
}

func TestStrandedEntriesGoWithTheirMessage(t *testing.T) {
	t.Parallel()
	post := func(c *cluster) chain.ID {
		send := newSend("club", "retried", []byte("deleted"))
		send.Epoch, send.Content.Salt = c.netmap.EpochOf("club"), make([]byte, chain.SaltBytes)
		return chain.IDFromBytes(c.send(send).Id)
	}
	c, away := strand(t, func(c *cluster) {
		for _, id := range []chain.ID{c.saveAs("eve", "erased"), post(c)} {
			c.write("bob", keyed.Write{Name: "like", About: id, Value: []byte("yes")})
		}
	})
	c.erase("eve")
	if ack := c.tryDeleting(post(c), "ada"); ack.Problem != nil {
		t.Fatal(ack.Problem)
	}
	c.start(away...)
	c.recover(away...)
	c.awaitNoneStranded(away...)
}
