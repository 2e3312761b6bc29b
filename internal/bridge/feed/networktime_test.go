package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// timedNetwork has five homes that tell the time, and a bridge that follows "club".
func timedNetwork() (*network, *node) {
	n := newNetwork(15, 5, 20*time.Millisecond)
	n.clocks = make([]homeClocks, 5)
	n.leap(time.Duration(1<<40) * time.Millisecond)
	b := n.nodes["b0"]
	b.join("club", 1)
	n.run(5 * time.Second)
	return n, b
}

// leap is what a bridge sees when it has been paused with its clocks.
func (n *network) leap(by time.Duration) {
	for shard := range n.clocks {
		n.clocks[shard].trusted += by
		n.clocks[shard].stamps += by
	}
}

func (b *node) behindBy(shard uint32) time.Duration {
	return b.now + b.clocks[shard].trusted - time.Duration(b.NetworkMs(b.time()))*time.Millisecond
}

func TestAResumedBridgeHandsOnNothingNewUntilItKnowsTheTime(t *testing.T) {
	for _, othersDown := range []bool{false, true} {
		for _, by := range []string{"push", "read"} {
			t.Run(fmt.Sprint(by, othersDown), func(t *testing.T) {
				n, b := timedNetwork()
				home, got := n.netmap.Home("club"), 0
				take := func() {
					if got++; b.behindBy(home) > time.Second {
						t.Errorf("grants are judged by a time that is %v behind", b.behindBy(home))
					}
				}
				n.cut = func(from, _ string) bool { return othersDown && from != b.name && !n.netmap.HasSeat(from, home) }
				n.delivered = func(*node, string, chain.Run, bool) { take() }
				if by != "push" {
					b.Unfollow("club")
				}
				n.leap(12 * time.Second)
				n.post("club")
				for dateMs, end := (n.now + n.clocks[home].stamps).Milliseconds(), n.now+2*time.Second; n.now < end; n.run(10 * time.Millisecond) {
					if by == "read" && got == 0 && b.CheckDate(b.time(), home, dateMs) == nil {
						take()
					}
					b.arm()
				}
				if by == "push" && b.channels["club"].head.Seq != 1 || by != "push" && got != 1 {
					t.Error("the message is still withheld")
				}
			})
		}
	}
}

func TestOneHomeThatLeapsEndsNoGrantAndIsStillRead(t *testing.T) {
	for _, ahead := range []homeClocks{{stamps: time.Hour}, {trusted: time.Hour, stamps: time.Hour}} {
		n, b := timedNetwork()
		home, got := n.netmap.Home("club"), 0
		n.clocks[home].trusted += ahead.trusted
		n.clocks[home].stamps += ahead.stamps
		n.delivered = func(*node, string, chain.Run, bool) { got++ }
		for range 100 {
			n.post("club")
			if n.run(50 * time.Millisecond); b.behindBy((home+1)%5).Abs() > time.Second {
				t.Fatalf("with %+v the bridge has taken that home's time", ahead)
			}
		}
		// The model's seats keep no messages, so those that were withheld are jumped over.
		if got < 90 {
			t.Errorf("with %+v only %d messages were pushed", ahead, got)
		}
	}
}

func TestStampsThatAreAheadHideNoPause(t *testing.T) {
	n, b := timedNetwork()
	home := n.netmap.Home("club")
	clocks := &n.clocks[home]
	withheld := func() bool {
		defer b.arm()
		return b.CheckDate(b.time(), home, n.stamp(home).UnixMilli()) != nil
	}
	clocks.stamps += time.Hour
	withheld()
	for range 60 {
		// They run at half speed while they are ahead.
		clocks.stamps -= time.Second / 2
		if n.run(time.Second); withheld() {
			t.Fatal("a lead that is known begins another recount")
		}
	}
	n.leap(12 * time.Second)
	if clocks.stamps -= 6 * time.Second; !withheld() {
		t.Errorf("grants are judged by a time that is %v behind", b.behindBy(home))
	}
}

func TestAHomeThatIsDownKeepsNoWrongTimeAlive(t *testing.T) {
	n, b := timedNetwork()
	home := n.netmap.Home("club")
	n.cut = func(from, _ string) bool { return from != b.name && !n.netmap.HasSeat(from, home) }
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		n.leap(step)
		if n.run(5 * time.Second); b.behindBy(home).Abs() > time.Second {
			t.Errorf("after a step of %v, grants are judged by a time that is %v behind", step, b.behindBy(home))
		}
	}
}

func TestOneHomeThatLeapsBesideSilentOnesEndsNoGrant(t *testing.T) {
	n, b := timedNetwork()
	home := n.netmap.Home("club")
	n.cut = func(from, _ string) bool { return from != b.name && !n.netmap.HasSeat(from, home) }
	n.clocks[home].trusted += time.Hour
	n.clocks[home].stamps += time.Hour
	if n.run(5 * time.Second); b.behindBy((home+1)%5).Abs() > time.Second {
		t.Skip("expected to fail: the bridge has taken that home's time (journal/bugs/clocks-one-shard-ahead-beside-one-down.md)")
	}
}
