package trace

import "math/rand/v2"

// A phone watches usualSidebar channels besides those that it has joined, and one in wideSidebarEvery watches wideSidebar.
const (
	usualSidebar     = 50
	wideSidebar      = 1000
	wideSidebarEvery = 200
)

// drawSidebars draws from a source of its own, so that watching changes nothing else in a trace. Every channel is as likely as any other.
func (g *generator) drawSidebars() {
	random, order, phones := rand.New(rand.NewPCG(uint64(g.spec.Seed), 2)), numbered(0, len(g.channels)), 0
	places, lastMember := map[string]int{}, make([]*Peer, len(g.channels))
	for place, known := range g.channels {
		places[known.name] = place
	}
	for number := range g.trace.Peers {
		peer, size := &g.trace.Peers[number], usualSidebar
		if !peer.Phone {
			continue
		}
		if phones++; phones%wideSidebarEvery == 0 {
			size = wideSidebar
		}
		for _, name := range peer.Channels {
			lastMember[places[name]] = peer
		}
		for i := 0; i < len(order) && size > 0; i++ {
			other := i + random.IntN(len(order)-i)
			order[i], order[other] = order[other], order[i]
			if lastMember[order[i]] == peer {
				continue
			}
			if size--; g.trace.Network.Share.Has(number) {
				peer.Watch = append(peer.Watch, g.channels[order[i]].name)
			}
		}
	}
}
