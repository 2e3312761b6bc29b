package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	watchEvery = 10 * time.Millisecond
	// zeroMs is the wall time at which a run begins.
	zeroMs = 1_800_000_000_000
)

// group is a shard's Raft group as the world sees it. Only the world changes this.
type group struct {
	world *world
	shard uint32
	netmap.Shard
	// leader is the running seat that is open for sends in the highest term, if there is one.
	leader   *bridge
	ledEpoch uint32
	// isolated are the seats whose envelopes are lost, both ways.
	isolated []*bridge
	// refusing is the share of sends that are turned away.
	refusing float64
}

func (g *group) watch() {
	before := g.leader
	g.leader = nil
	var term uint64
	for _, name := range g.Seats {
		b := g.world.named[name]
		if status := b.homes.Get(g.shard).status(); b.running() && status.Open && status.Epoch == g.Epoch && status.Term > term {
			g.leader, term = b, status.Term
		}
	}
	if g.leader != nil {
		if g.ledEpoch = g.Epoch; g.leader != before {
			g.world.narrate(g.world.now, "%s leads shard %d", g.leader.name, g.shard)
		}
	} else if g.ledEpoch != g.Epoch {
		g.world.forcedOutage += watchEvery
	}
}

// sound reports whether all three seats are cleared under the newest map, as an operator would want
// before changing one.
func (g *group) sound() bool {
	return !slices.ContainsFunc(g.Seats[:], func(name string) bool {
		b := g.world.named[name]
		return b.netmap != g.world.current() || !b.homes.Get(g.shard).status().Cleared
	})
}

func (g *group) apart(a, b *bridge) bool {
	return slices.Contains(g.isolated, a) || slices.Contains(g.isolated, b)
}

// isolate cuts a seat off from the other two for a time, and leaves its bridge's other links alone.
func (g *group) isolate(b *bridge, lasting time.Duration) {
	g.isolated = append(g.isolated, b)
	g.world.at(g.world.now+lasting, func() {
		at := slices.Index(g.isolated, b)
		g.isolated = slices.Delete(g.isolated, at, at+1)
	})
}

// must is for errors that only a mistake in the simulator can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
