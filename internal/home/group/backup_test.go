package group

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestABridgeWithoutSeatsMakesNoBackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	spare := c.nodes[3]
	c.start(spare)
	if err := spare.host.Load().Backup(t.Context(), "/backup"); err == nil || !strings.Contains(err.Error(), "no seat") {
		t.Errorf("the backup gave %v", err)
	}
}

func TestABridgeThatAwaitsASeatBacksUpItsOtherShards(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 2)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes[:3]...)
	for seat, heir := range c.nodes[3:] {
		c.publish(func(m *netmap.Map) { m.Shards[1].Seats[1+seat] = heir.name })
		c.awaitCleared(heir)
	}
	newcomer := c.nodes[3]
	c.stop(c.nodes[1:3]...)
	c.publish(func(m *netmap.Map) { m.Shards[0].Seats[2] = newcomer.name })
	// Until a holder has told it otherwise, it cannot tell itself from a holder whose disk is empty.
	c.await("it to hear who holds the seat", func() bool {
		s := newcomer.host.Load().seat(0)
		return s != nil && s.status().Holders[2] == c.nodes[2].name
	})
	if err := newcomer.host.Load().Backup(t.Context(), filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Error(err)
	}
}
