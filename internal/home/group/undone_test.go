package group

import (
	"testing"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// forceFromLastCopy loses the other two disks, and returns the channel as the new epoch has it.
func (c *cluster) forceFromLastCopy(survivor *node) []chain.Record {
	c.stop(c.nodes...)
	for _, n := range c.followers(survivor) {
		n.dir = "/new-disk"
	}
	survivor.cut.Store(false)
	c.publish(func(m *netmap.Map) {
		m.Shards[0].Epoch, m.Shards[0].Survivor, m.Shards[0].Empty = 1, survivor.name, true
	})
	c.start(c.nodes...)
	c.save("club", "after the force", nil)
	return c.history(c.awaitLeader(), "club")
}

func TestAForceFromAnOlderCopySavesNoSendThatFailedForItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.wantHistory("club", []chain.ID{c.save("club", "first", nil)}, c.nodes...)
	survivor, stray := c.awaitLeader(), newSend("club", "k", []byte("stray"))
	survivor.cut.Store(true)
	if ack := attempt(survivor.host.Load(), stray); ack.Problem.GetCode() != wire.Code_CODE_UNKNOWN {
		t.Skip("the leader stepped down before it had logged the attempt: ", ack)
	}
	c.stop(survivor)
	c.save("club", "k", []byte("rival"))
	if ack := c.send(stray); ack.Problem.GetCode() != wire.Code_CODE_KEY_REUSED {
		t.Fatal(ack)
	}
	view := must(c.awaitLeader().host.Load().seat(0).disk.View())
	c.outsidersMark.Store(new(marks.Of(0, view.Progress)))
	view.Close()
	if history := c.forceFromLastCopy(survivor); len(history) != 2 {
		t.Errorf("the send has taken its rival's place: the second of %d messages is %q", len(history), history[1].Payload())
	}
}
