package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// postFor has the leader sent a post every 50 ms for a while.
func (w *world) postFor(d time.Duration) {
	for at := time.Duration(0); at < d; at += 50 * ms {
		w.after(at, func() {
			if leader := w.leader(); leader != nil {
				w.attempt(leader, w.newSend(0, nil))
			}
		})
	}
}

func (w *world) allFind(slow *bridge, want wire.Finding) bool {
	for _, b := range w.seated() {
		if seat, finding := b.process.Core.Verdict(); finding != want || want != wire.Finding_FINDING_SOUND && seat != w.record.SeatOf(slow.key) {
			return false
		}
	}
	return true
}

// No write takes long enough for the leader to hand over by itself.
func TestALeaderWhoseDiskIsFarSlowerThanBothOthersIsReplacedOnce(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		term := w.highestTerm()
		a.slowness = 250 * ms
		w.postFor(20 * time.Second)
		w.must(6*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.must(time.Second, "the verdict", func() bool { return w.allFind(a, wire.Finding_FINDING_SLOW_DISK) })
		w.never(14*time.Second, "another term began", func() bool { return w.highestTerm() != term+1 })
		a.slowness = 0
		w.must(30*time.Second, "its rest to end", func() bool { return w.allFind(a, wire.Finding_FINDING_SOUND) })
		w.must(time.Minute, "b0 to lead again", func() bool { return w.leader() == a })
	})
}

func TestAStarvedLeaderThatHearsNobodyResignsInTime(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		setLag(time.Minute, a, b, c)
		w.run(time.Second + w.upTo(time.Second))
		w.block(b, a, true)
		w.block(c, a, true)
		w.must(timing.Election+200*ms, "b0 to resign", func() bool { return !a.process.Core.Leads() })
		w.must(time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.reconnect()
	})
}

func TestASlowLeaderIsReplacedUnlessBothFollowersHaveBeenSlow(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.postFor(50 * time.Second)
		slowDown := func(slow *bridge) {
			slow.slowness = 250 * ms
			w.must(6*time.Second, "the verdict", func() bool { return w.allFind(slow, wire.Finding_FINDING_SLOW_DISK) })
		}
		mend := func(slow *bridge) {
			slow.slowness = 0
			w.must(10*time.Second, "it to rest", func() bool { return w.allFind(slow, wire.Finding_FINDING_RESTING) })
		}
		slowDown(b)
		mend(b)
		slowDown(a)
		w.must(3*time.Second, "the sound follower to lead", func() bool { return w.leader() == c })
		mend(a)
		term := w.highestTerm()
		slowDown(c)
		w.never(5*time.Second, "another term began", func() bool { return w.highestTerm() != term })
		c.slowness = 0
	})
}
