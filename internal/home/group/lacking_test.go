package group

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestReturningHoldersHandInWhatAForceGaveUpForDamage(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startOnDisk(t, 5), ids: map[string][]chain.ID{}}
	c.survivor = c.nodes[0]
	for _, channel := range []string{"ants", "bees", "cats"} {
		for seq := 1; seq <= 12; seq++ {
			c.ids[channel] = append(c.ids[channel], c.save(channel, fmt.Sprint(seq), textOf(channel, seq)))
		}
	}
	c.wantAll(c.nodes[:3]...)
	c.stop(c.nodes...)
	c.start(c.survivor)
	c.stop(c.survivor)
	c.spoilBees(5)
	c.forceOnto(c.survivor, c.nodes[3], c.nodes[4])
	if !c.history(c.survivor, "bees")[4].Lost() {
		t.Fatal("the force gave nothing up")
	}
	away := c.nodes[1:3]
	c.publish(func(m *netmap.Map) {
		for _, n := range away {
			m.Shards[0].Unheard = m.Shards[0].Unheard.With(identity.Of(n.key), 1000).Spanning(0, 1)
		}
	})
	c.start(away...)
	for _, n := range away {
		c.await(n.name+" to hand in", func() bool { return n.host.Load().HandedIn()[0] == 1 })
	}
	for channel := range c.ids {
		copies := map[string]int{}
		for _, record := range c.history(c.survivor, channel) {
			copies[string(record.Payload())]++
		}
		for seq := 1; seq <= 12; seq++ {
			if got := copies[string(textOf(channel, seq))]; got != 1 {
				t.Errorf("%s has post %d %d times", channel, seq, got)
			}
		}
	}
}
