package e2e

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// realReadLimit is what one bridge's fault may cost a delivery. It catches a wait on a socket or disk, which
// virtual time cannot.
const realReadLimit = 2500 * time.Millisecond

// The faults come one at a time. A peer takes a queue for the processors for a long round trip, and waits longer.
func TestOneBridgesFaultFailsNoRead(t *testing.T) {
	audit := cluster.Build(t, cluster.AuditProgram)
	for name, cut := range readFaults {
		t.Run(name, func(t *testing.T) {
			c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4})
			c.AllowCuts(audit)
			victim := c.Leader(0)
			s := stage{netmap: c.Map(), victim: victim.Name, open: func(user string, shard *int) *shardline.Peer {
				options := c.Options(user)
				options.Shard = shard
				return c.Open(options)
			}}
			slowest := s.readAround(t, func() {
				if cut == nil {
					victim.Pause()
					t.Cleanup(victim.Kill)
				} else {
					c.Cut(victim, *cut)
				}
			})
			if slowest > realReadLimit {
				t.Errorf("a read took %v", slowest)
			}
		})
	}
}
