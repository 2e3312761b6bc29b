package groupsim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// burst offers a leader many sends at once, and returns how many it saves.
func (w *world) burst(leader *bridge, size int) (saved int) {
	sends := make([]*send, size)
	for i := range sends {
		sends[i] = w.newSend(0, nil)
		w.attempt(leader, sends[i])
	}
	w.run(300 * ms)
	for _, s := range sends {
		if s.acked {
			saved++
		}
	}
	return saved
}

func TestAnElectionDoesNotLetAFloodInAfresh(t *testing.T) {
	for _, budget := range []int{0, 300 << 10} {
		script(t, fair, func(w *world, a, _, _ *bridge) {
			a.process.Budget = budget
			w.run(200 * ms)
			a.kill()
			w.must(time.Second, "a new leader", func() bool { return w.leader() != nil && w.leader().status().Open })
			if w.burst(w.leader(), 1); w.leader().process.Core.Budget() != budget {
				broken("after a budget of %d, the next leader has %d", budget, w.leader().process.Core.Budget())
			}
		})
	}
}

func TestAFollowerTrailsOnlyWhileItMayCatchUp(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		expect := func(after time.Duration, trailing bool, of string) {
			for end := w.now + after; w.now < end; w.run(200 * ms) {
				w.save()
			}
			if a.process.Core.Trailing() != trailing {
				broken("trailing is not %v with a follower that %s", trailing, of)
			}
		}
		expect(2*time.Second, false, "keeps up")
		c.slowness = 1500 * ms
		expect(5*time.Second, true, "has fallen behind")
		c.slowness = 0
		expect(3*time.Second, false, "has caught up")
		c.slowness = 1500 * ms
		expect(15*time.Second, true, "is still working it off")
		expect(10*time.Second, false, "stays slow")
		c.slowness = 0
		expect(3*time.Second, false, "has caught up")
		c.slowness = 5 * time.Second
		expect(3*time.Second, false, "is stuck")
		c.slowness = 0
		expect(5*time.Second, false, "has caught up")
		c.kill()
		expect(2*time.Second, false, "is dead")
	})
}

// Raft answers each heartbeat that such a seat has slept through with all the log that it lacks.
func TestAThawedSeatIsNotSentItsLagOverAndOver(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		const lag = 50
		a.process.frozen, a.slowness = true, 50*ms
		w.must(3*time.Second, "a new leader", func() bool { return w.leader() != nil && w.leader() != a && w.leader().status().Open })
		for range lag {
			w.save()
			w.confirm(w.leader())
		}
		entries := 0
		w.intercept = func(_, to *bridge, e *savepb.Envelope) bool {
			if m := new(raftpb.Message); to == a && proto.Unmarshal(e.GetRaft(), m) == nil {
				entries += len(m.Entries)
			}
			return false
		}
		a.thaw()
		w.run(time.Second)
		if w.intercept, a.slowness = nil, 0; entries < lag || entries > 4*lag {
			broken("%d entries were sent for a lag of %d", entries, lag)
		}
	})
}
