package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

const trueClock = time.Duration(1<<40) * time.Millisecond

// timedNetwork has five homes that tell the time, and a bridge that follows "club".
func timedNetwork() (*network, *node) { return timedNetworkOf(15, 5) }

func timedNetworkOf(bridges, shards int) (*network, *node) {
	n := newNetwork(bridges, shards, 20*time.Millisecond)
	n.clocks = make([]homeClocks, shards)
	n.leap(trueClock)
	b := n.nodes["b0"]
	b.wall = trueClock
	b.join("club", 1)
	n.run(5 * time.Second)
	return n, b
}

// leap is what b0 sees when it has been paused with its clocks.
func (n *network) leap(by time.Duration) {
	for name, other := range n.nodes {
		if name != "b0" {
			other.wall += by
		}
	}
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

// leapHome has all clocks of a home's seats leap.
func (n *network) leapHome(shard uint32, by time.Duration) {
	n.clocks[shard].trusted += by
	n.clocks[shard].stamps += by
	for _, seat := range n.netmap.Shards[shard].Seats {
		n.nodes[seat].wall += by
	}
}

// tiedNetwork has a home on other bridges than b, and so many of the others down.
func tiedNetwork(bridges, shards, down int) (n *network, b *node, far uint32) {
	n, b = timedNetworkOf(bridges, shards)
	for i := 1; n.netmap.HasSeat(b.name, far); i++ {
		b = n.nodes[fmt.Sprint("b", i)]
	}
	for shard := range down {
		n.clocks[1+shard].down = true
	}
	return n, b, far
}

var ties = []struct{ bridges, shards, down int }{{9, 3, 1}, {15, 5, 4}, {15, 5, 3}, {9, 2, 0}, {9, 1, 0}}

func TestOneHomeThatLeapsBesideSilentOnesEndsNoGrant(t *testing.T) {
	for _, tie := range ties {
		n, b, far := tiedNetwork(tie.bridges, tie.shards, tie.down)
		n.leapHome(far, time.Hour)
		for range 600 {
			if n.run(50 * time.Millisecond); (b.behindBy(far) - time.Hour).Abs() > time.Second {
				t.Fatalf("with %+v the bridge is %v behind a home that is an hour ahead", tie, b.behindBy(far))
			}
		}
		if problem := b.CheckDate(b.time(), far, n.stamp(far).UnixMilli()); problem != nil {
			t.Errorf("with %+v that home cannot be read: %v", tie, problem)
		}
	}
}

// wantNoDateUntilItKnows fails unless a home's dates pass within 4 s, and only once the bridge has the right clock.
func (b *node) wantNoDateUntilItKnows(t *testing.T, shard uint32, right time.Duration) {
	t.Helper()
	for end := b.now + 4*time.Second; b.CheckDate(b.time(), shard, b.stamp(shard).UnixMilli()) != nil; b.run(10 * time.Millisecond) {
		if b.arm(); b.now > end {
			t.Fatal("the home's messages are still withheld")
		}
	}
	if off := b.now + right - time.Duration(b.NetworkMs(b.time()))*time.Millisecond; off.Abs() > time.Second {
		t.Errorf("grants are judged by a time that is %v behind", off)
	}
}

func TestWitnessesFromBeforeAPauseProlongNoGrant(t *testing.T) {
	const pause = 12 * time.Second
	for _, tie := range ties {
		for _, after := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
			n, b, far := tiedNetwork(tie.bridges, tie.shards, tie.down)
			n.leapHome(far, time.Hour)
			n.run(after)
			n.leap(pause)
			n.nodes["b0"].wall += pause
			b.wall -= pause
			b.wantNoDateUntilItKnows(t, far, trueClock+pause)
		}
	}
}

// The clocks that seem to leap are the only ones that ran.
func TestBridgesThatWerePausedTogetherNeedAMajorityToKeepTheirTime(t *testing.T) {
	const pause = 12 * time.Second
	for _, hearsOneSeat := range []bool{false, true} {
		n, b, far := tiedNetwork(6, 2, 0)
		source := b.Source(far)
		n.cut = func(from, _ string) bool { return hearsOneSeat && from != source && n.netmap.HasSeat(from, far) }
		n.leapHome(far, pause)
		b.wantNoDateUntilItKnows(t, far, trueClock+pause)
	}
}

func TestAHomeThatLeapsWithHalfOfAllClocksEndsNoGrant(t *testing.T) {
	for _, shards := range []int{2, 1} {
		n, b, far := tiedNetwork(6, shards, 0)
		n.leapHome(far, time.Hour)
		earliestIsOff := func() time.Duration {
			return n.now + trueClock - time.Duration(b.EarliestMs(b.time()))*time.Millisecond
		}
		for range 600 {
			if n.run(50 * time.Millisecond); earliestIsOff().Abs() > time.Second {
				t.Fatalf("with %d shards, grants are denied by a time that is %v off", shards, earliestIsOff())
			}
		}
		if b.behindBy(far).Abs() > time.Second {
			t.Errorf("with %d shards, grants are served by a time that may be %v behind", shards, b.behindBy(far))
		}
		// One more clock makes a majority.
		b.wall += time.Hour
		if n.run(2 * witnessEvery); b.EarliestMs(b.time()) != b.NetworkMs(b.time()) || b.behindBy(far).Abs() > time.Second {
			t.Errorf("with %d shards, four clocks of six have settled nothing", shards)
		}
	}
}
