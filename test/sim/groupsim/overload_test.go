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
	const size = 100
	for _, backlog := range []time.Duration{0, 2 * time.Second} {
		script(t, fair, func(w *world, a, _, _ *bridge) {
			a.process.core.ReportBacklog(backlog)
			w.run(200 * ms)
			w.burst(a, size)
			a.kill()
			w.must(time.Second, "a new leader", func() bool { return w.leader() != nil && w.leader().status().Open })
			if saved := w.burst(w.leader(), size); backlog == 0 && saved < size || backlog > 0 && saved > size/4 {
				broken("after a backlog of %v, the next leader saved %d of %d", backlog, saved, size)
			}
		})
	}
}

func TestEverySeatRemembersAStrainFromSubscribersForAMinute(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		c.process.core.ReportBacklog(2 * time.Second)
		w.run(time.Second)
		a.kill()
		if w.run(50 * time.Second); !b.process.core.Backlogged() || !c.process.core.Backlogged() {
			broken("the strain went with the leader")
		}
		if w.run(15 * time.Second); b.process.core.Backlogged() || c.process.core.Backlogged() {
			broken("the seats keep reminding each other of the strain")
		}
	})
}

func TestAFollowerTrailsOnlyWhileItMayCatchUp(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		expect := func(after time.Duration, trailing bool, of string) {
			for end := w.now + after; w.now < end; w.run(200 * ms) {
				w.save()
			}
			if a.process.core.Trailing() != trailing {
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

func TestAFollowerThatStuttersDoesNotProlongAnOverloadForEver(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		// refusedIn counts the refusals of 15 posts a second, while c's disk is slow one second in three.
		refusedIn := func(span time.Duration) (refused int) {
			for end := w.now + span; w.now < end; {
				if c.slowness = 0; w.now%(3*time.Second) < time.Second {
					c.slowness = 1200 * ms
				}
				refused += 5 - w.burst(a, 5)
				w.run(33 * ms)
			}
			return refused
		}
		if refused := refusedIn(10 * time.Second); refused > 0 {
			broken("%d were refused for the follower alone", refused)
		}
		a.process.core.ReportBacklog(2 * time.Second)
		refusedIn(time.Minute)
		if refused := refusedIn(10 * time.Second); refused > 0 {
			broken("%d were still refused a minute after the strain", refused)
		}
		c.slowness = 0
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
