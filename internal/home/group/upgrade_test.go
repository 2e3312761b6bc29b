package group

import (
	"os"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

// Two seats are in doubt, as after an upgrade from format 2, and the third must agree with them before it is refilled.
func TestTwoSeatsThatAreUpgradedBesideAnEmptyOrLaggingOneAnswer(t *testing.T) {
	for name, empty := range map[string]bool{"empty": true, "lagging": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			ids, third := []chain.ID{c.save("club", "a", nil)}, c.nodes[2]
			c.wantHistory("club", ids, c.nodes...)
			c.stop(third)
			ids = append(ids, c.save("club", "b", nil), c.save("club", "c", nil))
			c.wantHistory("club", ids, c.nodes[:2]...)
			for _, n := range c.nodes[:2] {
				applied := n.host.Load().Status()[0].Applied
				c.await(n.name+" to drop its log", func() bool { return n.host.Load().seat(0).forgetLog(applied) })
			}
			c.stop(c.nodes[:2]...)
			c.nodes[0].spoil()
			c.nodes[1].spoil()
			if empty {
				must(0, os.RemoveAll(third.dir))
			}
			c.start(c.nodes...)
			c.wantHistory("club", ids, c.nodes...)
		})
	}
}
