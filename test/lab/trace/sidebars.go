package trace

import (
	"math/rand/v2"
	"slices"
)

// A phone watches usualSidebar channels besides those that it has joined, and one in wideSidebarEvery watches wideSidebar.
const (
	usualSidebar     = 50
	wideSidebar      = 1000
	wideSidebarEvery = 200
)

// drawSidebars draws from a source of its own, so that watching changes nothing else in a trace. Every channel is as likely as any other.
func (g *generator) drawSidebars() {
	random, order, phones := rand.New(rand.NewPCG(uint64(g.spec.Seed), 2)), numbered(0, len(g.channels)), 0
	for number := range g.trace.Peers {
		peer, size := &g.trace.Peers[number], usualSidebar
		if !peer.Phone {
			continue
		}
		if phones++; phones%wideSidebarEvery == 0 {
			size = wideSidebar
		}
		for i := 0; i < len(order) && len(peer.Watch) < size; i++ {
			other := i + random.IntN(len(order)-i)
			order[i], order[other] = order[other], order[i]
			if name := g.channels[order[i]].name; !slices.Contains(peer.Channels, name) {
				peer.Watch = append(peer.Watch, name)
			}
		}
	}
}
