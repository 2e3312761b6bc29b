package group

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAStrayAttemptDoesNotSaveWhatAForceHasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	kept := []chain.ID{c.save("club", "kept", nil)}
	c.wantHistory("club", kept, c.nodes...)
	survivor := c.followers(c.awaitLeader())[1]
	c.stop(survivor)
	stray := newSend("club", "lost", nil)
	if ack := c.send(stray); ack.Problem != nil {
		t.Fatal(ack)
	}
	early := newSend("club", "early", nil)
	early.Epoch = 1
	if ack := attempt(c.awaitLeader().host.Load(), early); ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a home with an old map answered %v", ack)
	}

	c.stop(c.nodes...)
	c.publish(func(m *netmap.Map) { m.Shards[0].Epoch, m.Shards[0].Survivor = 1, survivor.name })
	c.start(c.nodes...)
	c.save("club", "later", nil)
	if ack := attempt(c.awaitLeader().host.Load(), stray); ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("the stray attempt was answered %v", ack)
	}
	var keys string
	for _, record := range c.history(survivor, "club") {
		keys += string(record.Key()) + " "
	}
	if keys != "kept later " {
		t.Errorf("the channel has %s", keys)
	}
}
