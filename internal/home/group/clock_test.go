package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const day = 24 * time.Hour

// stepClocks stands for a time server that the seats share.
func (c *cluster) stepClocks(by time.Duration) {
	for _, n := range c.nodes {
		n.skew.Store(int64(by))
	}
}

func (c *cluster) networkTimeAhead(n *node) time.Duration {
	told := make(chan int64, 1)
	n.host.Load().Confirm(0, func(c Confirmation, _ *wire.Problem) { told <- c.TimeMs })
	return time.Until(time.UnixMilli(<-told)).Abs()
}

func TestAMomentOfWrongTimeDeletesNothing(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"while running": false, "at a start": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 30 * 24 * 3600 })
			c.save("club", "first", []byte("a second old"))
			c.save("club", "second", nil)
			if c.stepClocks(365 * day); restart {
				c.stop(c.nodes...)
				c.start(c.nodes...)
				c.awaitCleared(c.nodes...)
			}
			time.Sleep(2 * time.Second)
			c.locate(c.nodes[0], &wire.Query{Channel: "club"})
			c.stepClocks(0)
			time.Sleep(2 * time.Second)
			for _, n := range c.nodes {
				if span := c.locate(n, &wire.Query{Channel: "club"}); span.ExpiredThrough != 0 {
					t.Errorf("%s has deleted the channel through seq %d", n.name, span.ExpiredThrough)
				}
				if cutoff := uint64(n.host.Load().seat(0).disk.Cutoff().All); time.Since(time.UnixMilli(int64(cutoff>>16))) < 29*day {
					t.Errorf("%s is about to delete what is under 29 days old", n.name)
				}
			}
		})
	}
}

func TestWrongClocksAtRetentionsFirstStartDeleteNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "first", nil)
	c.stop(c.nodes...)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 30 * 24 * 3600 })
	c.stepClocks(365 * day)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		c.await(n.name+" to have a cutoff", func() bool { s := n.host.Load().seat(0); return s != nil && uint64(s.disk.Cutoff().All) != 0 })
		if cutoff := uint64(n.host.Load().seat(0).disk.Cutoff().All); time.Since(time.UnixMilli(int64(cutoff>>16))) < 29*day {
			t.Errorf("%s is about to delete what is under 29 days old", n.name)
		}
	}
}

func TestAMomentOfWrongTimeDoesNotMoveGroupTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "first", nil)
	c.stepClocks(day)
	time.Sleep(time.Second)
	c.locate(c.nodes[0], &wire.Query{Channel: "club"})
	c.stepClocks(0)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	if ahead := time.Until(c.save("club", "second", nil).Time()); ahead > time.Minute {
		t.Errorf("a message is stamped %v ahead", ahead)
	}
}

// Grants are judged by this time.
func TestNetworkTimeComesBackFromClocksThatWereWrongAtTheStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.stepClocks(day)
	c.start(c.nodes...)
	c.locate(c.nodes[0], &wire.Query{Channel: "club"})
	c.stepClocks(0)
	for _, n := range c.nodes {
		c.await(n.name+" to tell the true time", func() bool { return c.networkTimeAhead(n) < time.Minute })
	}
}

func TestASeatlessBridgeOverrulesTwoClocksThatAreAheadAtAStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.nodes[0].skew.Store(int64(day))
	c.nodes[1].skew.Store(int64(day))
	c.start(c.nodes[3])
	c.start(c.nodes[:3]...)
	if off := time.Until(c.save("club", "first", nil).Time()); off.Abs() > time.Minute {
		t.Errorf("a message's time is off by %v", off)
	}
	for _, n := range c.nodes[:3] {
		c.await(n.name+" to tell the true time", func() bool { return c.networkTimeAhead(n) < time.Minute })
	}
}
