package group

import (
	"testing"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAnOrderThatWasPlannedBeforeARequestIsVoid(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	c.save("club", "k", nil)
	c.publish(func(m *netmap.Map) { m.Shards[0].Since[2] = m.Version })
	begins := func(n *node, asked uint64) bool {
		host, moving := n.host.Load(), make(chan bool, 1)
		host.Obey(healer.Order{From: c.netmap.Bridges[2].Key, To: c.netmap.Bridges[3].Key, Asked: asked})
		s := host.seat(0)
		return s.do(func() { moving <- s.core.Seating().Move.UnderWay() }) && <-moving
	}
	asked := c.netmap.Shards[0].Asked()
	for _, n := range c.nodes[:3] {
		c.await("the request to arrive", func() bool { return n.host.Load().Status()[0].Done == asked })
		if begins(n, 0) {
			t.Fatalf("%s obeys it", n.name)
		}
	}
	c.await("a current order to be obeyed", func() bool {
		return begins(c.nodes[0], asked) || begins(c.nodes[1], asked) || begins(c.nodes[2], asked)
	})
}

func TestABridgeWithACopyFromBeforeAForceTakesTheSurvivorsSeat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.start(c.nodes...)
	survivor, other, returning, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	ids := []chain.ID{c.save("club", "before", nil)}
	c.wantHistory("club", ids, survivor, other, returning)
	c.stop(c.nodes...)
	c.forceOnto(survivor, other, added)
	ids = append(ids, c.save("club", "after", nil))
	c.publish(func(m *netmap.Map) {
		shard := &m.Shards[0]
		shard.Seats[0], shard.Since[0] = returning.name, m.Version
	})
	c.start(returning)
	c.awaitCleared(returning)
	c.wantHistory("club", ids, returning)
}
