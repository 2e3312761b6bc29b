package trace

import (
	"math/rand/v2"
	"slices"
)

const (
	// A channel draws localShare of its members from a community of communitySpread times its size.
	localShare      = 0.8
	communitySpread = 8
	// appetiteSigma makes the number of channels that a peer joins heavy-tailed.
	appetiteSigma = 1
)

// population stands peers on a ring, where a community is an arc. A peer's place has nothing to do
// with its number, so a fault that hits a range of numbers cuts through every community.
type population struct {
	random *rand.Rand
	peerAt []int
	// appetite weighs each place by how readily its peer joins channels.
	appetite weights
}

func newPopulation(random *rand.Rand, peers int) *population {
	appetite := newWeights(peers, func(int) float64 { return lognormal(random, appetiteSigma) })
	return &population{random: random, peerAt: random.Perm(peers), appetite: appetite}
}

// draw picks a peer, by appetite, from an arc of the ring.
func (p *population) draw(first, length int) int {
	peers := len(p.peerAt)
	total, end := p.appetite.total(), first+length
	span := float64(end/peers)*total + p.appetite[end%peers] - p.appetite[first]
	target := p.appetite[first] + p.random.Float64()*span
	if target >= total {
		target -= total
	}
	return p.peerAt[p.appetite.find(target)]
}

// enrol fills every channel's members and returns each peer's channels, largest first.
func (p *population) enrol(channels []channel) [][]int {
	peers := len(p.peerAt)
	joined := make([][]int, peers)
	for index := range channels {
		size, centre := int(channels[index].size), p.random.IntN(peers)
		members := make([]int, 0, size)
		for len(members) < size {
			arc := peers
			if p.random.Float64() < localShare {
				arc = min(communitySpread*size, peers)
			}
			peer := p.draw(centre, arc)
			if own := joined[peer]; len(own) == 0 || own[len(own)-1] != index {
				joined[peer], members = append(own, index), append(members, peer)
			}
		}
		channels[index].members = members
	}
	p.leaveNobodyOut(channels, joined)
	return joined
}

// leaveNobodyOut hands each peer without a channel the smallest one of a near neighbour that has
// several, which keeps the channels' sizes and communities.
func (p *population) leaveNobodyOut(channels []channel, joined [][]int) {
	peers, donorPlace := len(p.peerAt), 0
	for place, peer := range p.peerAt {
		if len(joined[peer]) > 0 {
			continue
		}
		for donorPlace = max(donorPlace, place); len(joined[p.peerAt[donorPlace%peers]]) < 2; donorPlace++ {
			if donorPlace > place+peers {
				return
			}
		}
		donor := p.peerAt[donorPlace%peers]
		last := len(joined[donor]) - 1
		given := joined[donor][last]
		joined[donor], joined[peer] = joined[donor][:last], []int{given}
		members := channels[given].members
		members[slices.Index(members, donor)] = peer
	}
}
