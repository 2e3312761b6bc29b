package trace

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	fullShards = 128
	// A seat is cut from a network of up to wholePerSeat times its peers, and one in peersPerStandIn stands in for the rest.
	wholePerSeat    = 400
	peersPerStandIn = 40
)

// seat cuts one seat's peers out of the full network. They keep their channels and get every post of those. Stand-ins
// send the posts of the members that were cut, and audience lines say how many there were.
func seat(g *generator) {
	standIns, whole := (g.spec.Peers+peersPerStandIn-1)/peersPerStandIn, max(min(wholePerSeat*g.spec.Peers, fullPeers), g.spec.Peers)
	channels := scaledChannels(g.fullSizeChannels(), whole)
	joined := newPopulation(g.random, whole).enrol(channels)
	kept := slices.Concat(g.shardsByLikeness(channels, joined)...)[:g.spec.Peers-standIns]

	renumbered, followed := map[int]int{}, map[int]bool{}
	for number, peer := range kept {
		described := Peer{Reachable: g.random.Float64() >= unreachableShare}
		for _, index := range joined[peer] {
			described.Channels, followed[index] = append(described.Channels, channels[index].name), true
		}
		g.trace.Peers[number], renumbered[peer] = described, number
	}
	for number := len(kept); number < g.spec.Peers; number++ {
		g.trace.Peers[number].StandIn, g.faulted[number] = true, true
	}
	for index, cut := range channels {
		if !followed[index] {
			continue
		}
		for place, member := range cut.members {
			number, isKept := renumbered[member]
			if !isKept {
				number = len(kept) + member%standIns
			}
			cut.members[place] = number
		}
		g.channels, g.trace.Audiences = append(g.channels, cut), append(g.trace.Audiences, Audience{cut.name, len(cut.members)})
	}
	g.chat()
}

// shardsByLikeness places peers as the product does, in the home of their smallest channel that has room. It returns
// each shard's peers in random order. The shard that is nearest the mean, in peers and in deliveries a peer, is first.
func (g *generator) shardsByLikeness(channels []channel, joined [][]int) [][]int {
	layout, homes := netmap.Map{Shards: make([]netmap.Shard, fullShards)}, make([]int, len(channels))
	for index := range channels {
		homes[index] = int(layout.Home(channels[index].name))
	}
	meanPeers, meanRate := float64(len(joined))/fullShards, 0.0
	members, rates := make([][]int, fullShards), make([]float64, fullShards)
	for _, peer := range g.random.Perm(len(joined)) {
		shard, rate := peer%fullShards, 0.0
		for _, index := range joined[peer] {
			rate += channels[index].rate
			if float64(len(members[homes[index]])) < 1.25*meanPeers {
				shard = homes[index]
			}
		}
		members[shard] = append(members[shard], peer)
		rates[shard] += rate
		meanRate += rate / float64(len(joined))
	}
	distance := func(shard int) float64 {
		peers := float64(len(members[shard]))
		return math.Hypot(peers/meanPeers-1, rates[shard]/max(peers, 1)/meanRate-1)
	}
	var ordered [][]int
	for _, shard := range slices.SortedStableFunc(slices.Values(numbered(0, fullShards)), func(a, b int) int { return cmp.Compare(distance(a), distance(b)) }) {
		ordered = append(ordered, members[shard])
	}
	return ordered
}
