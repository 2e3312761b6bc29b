package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// talk posts in the club for some time, while another seat has so many peers. It returns the longest that a post was held.
func (r *tape) talk(others int, span, gap, age time.Duration) (longest time.Duration) {
	t := r.channels.topics.Get("club")
	head := chain.At(t.window.Head.Seq, t.window.Head.Hash)
	var postedAt []time.Duration
	for end, next := r.now+span, r.now; r.now < end || len(postedAt) > 0; r.wait(slotTime + 1) {
		r.Census(r.now, "b", &wire.Census{Members: uint32(others)})
		if len(postedAt) > 0 && len(t.unsealed) == 0 {
			longest, postedAt = max(longest, r.now-postedAt[0]), nil
		}
		if r.now >= next && r.now < end {
			head, postedAt, next = postAfter(head, r.now), append(postedAt, r.now), next+gap
			r.Deliver(r.now, "club", head, true, age)
		}
	}
	return longest
}

func TestALargeNetworkLeavesOutEverySecondRoundForPostsThatHaveTheTime(t *testing.T) {
	const span, tick = 8 * time.Second, netmap.DefaultTick
	for name, c := range map[string]struct {
		others       int
		age, between time.Duration
	}{
		"a small network":         {largeNetwork / 2, 0, tick},
		"a large one":             {largeNetwork, 0, 2 * tick},
		"a large one's old posts": {largeNetwork, timing.Holds - tick, tick},
	} {
		r := newCircle(1)
		r.talk(c.others, 2*wire.BeatEvery, tick, 0)
		clear(r.pushes)
		longest := r.talk(c.others, span, 2*slotTime, c.age)
		if rounds := int(span / c.between); r.pushes[1] < rounds || r.pushes[1] > rounds+1 || longest > c.between+slotTime {
			t.Errorf("%s: %d pushes in place of %d, and a post was held for %v", name, r.pushes[1], rounds, longest)
		}
	}
}

func TestALargeNetworkGivesAQuietChannelItsEdgesOnlyOnceTheyAreEarned(t *testing.T) {
	const quiet, busy = 20 * time.Second, 500 * time.Millisecond
	for name, c := range map[string]struct {
		others     int
		gap, talks time.Duration
		offered    bool
	}{
		"a small network":       {0, quiet, quiet, true},
		"a busy channel":        {largeNetwork, busy, quiet / 2, true},
		"a quiet one":           {largeNetwork, quiet, worthyPushes * quiet / 2, false},
		"a quiet one, for long": {largeNetwork, quiet, (worthyPushes + 1) * quiet, true},
	} {
		r := newCircle(1)
		r.talk(c.others, 2*wire.BeatEvery, quiet, 0)
		r.topology.sawTraffic = true
		r.admit(2, true, false)
		r.join(2, "club")
		for end := r.now + c.talks; r.now < end; r.talk(c.others, max(c.gap, time.Second), c.gap, 0) {
			r.stand(1, &wire.Standing{Eager: true, Depth: 1, Room: wire.FanOut, LeafRoom: wire.FanOut})
			r.Receive(r.now, 2, wire.Wrap(&wire.Ping{}))
		}
		if r.offers > 0 != c.offered {
			t.Errorf("%s: the leaf had %d offers", name, r.offers)
		}
	}
}
