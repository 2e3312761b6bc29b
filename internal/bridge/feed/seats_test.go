package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestTheLossOfAZoneMovesNoFeedInTheOthers(t *testing.T) {
	n := newZonedNetwork(24, 16, 70*time.Millisecond, "a", "b", "c")
	lost := func(name string) bool { return n.netmap.Named(name).Zone == "a" }
	n.cut = func(from, to string) bool { return lost(from) != lost(to) }
	n.run(5 * time.Second)
	for name, b := range n.nodes {
		if stale := b.Stale(b.time()); !lost(name) && (b.Counters.Moves > 0 || len(stale) > 0) {
			t.Errorf("%s has moved %d feeds, and lacks the homes %v", name, b.Counters.Moves, stale)
		}
	}
}

func TestAmongManyBridgesAChannelOfHundredsAddsNoWriteAndAClubStillGoesAtOnce(t *testing.T) {
	const bridges, seconds = 90, 4
	n := newZonedNetwork(bridges, 1, 2*time.Millisecond, "a", "b", "c")
	for _, b := range n.nodes {
		b.join("guild", 2)
		b.join("club", 1)
	}
	n.run(5 * time.Second)
	n.writes = 0
	n.run(seconds * time.Second)
	idle, slowest := n.writes, map[string]time.Duration{}
	n.writes, n.delivered = 0, func(to *node, channel string, run chain.Run, held bool) {
		slowest[channel] = max(slowest[channel], to.waitOf(run, held))
	}
	n.chat(rand.New(rand.NewPCG(1, 2)), "guild", 3)
	if n.run(seconds * time.Second); n.writes > idle {
		t.Errorf("the bridges wrote %d times, and %d when idle", n.writes, idle)
	}
	n.post("club")
	n.run(time.Second)
	if slowest["club"] != n.oneWay || slowest["guild"] == 0 || slowest["guild"] > netmap.DefaultTick+50*time.Millisecond {
		t.Errorf("the slowest waits are %v", slowest)
	}
}
