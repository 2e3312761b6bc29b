package trace

import (
	"math"
	"math/rand/v2"
	"strconv"
)

// Commonhall at its peak.
const (
	fullPeers         = 1_000_000
	fullChannels      = 40_000
	fullPostRate      = 3_000
	townSquareMembers = 150_000
	clubMembers       = 20
	// sizeExponent leads from the town square at rank 1 to a club at the last rank.
	sizeExponent = 0.842
	rateNoise    = 0.3
	// meanClump is how many members of a channel land in a shard together. It is fitted to the
	// 1,650 posts a second that are estimated to enter a full shard.
	meanClump = 1.25
)

// TownSquare is the name of the largest channel in a generated trace.
const TownSquare = "town-square"

type channel struct {
	name string
	size float64
	// rate is posts a second.
	rate float64
	// members are in order of how much they talk.
	members []int
}

func channelName(rank int) string {
	if rank == 1 {
		return TownSquare
	}
	return "club-" + strconv.Itoa(rank)
}

// lognormal draws a factor whose mean is 1.
func lognormal(random *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
}

// fullSizeChannels returns Commonhall's channels, largest first.
func fullSizeChannels(random *rand.Rand, exponent float64) []channel {
	channels, total := make([]channel, fullChannels), 0.0
	for i := range channels {
		size := townSquareMembers * math.Pow(float64(i+1), -sizeExponent)
		rate := math.Pow(size, exponent)
		// The ten largest make two thirds of all deliveries, so noise there would change the whole load.
		if i >= 10 {
			rate *= lognormal(random, rateNoise)
		}
		channels[i] = channel{name: channelName(i + 1), size: size, rate: rate}
		total += rate
	}
	for i := range channels {
		channels[i].rate *= fullPostRate / total
	}
	return channels
}

// scaledChannels merges neighbouring ranks to fit fewer peers. A merged channel posts at its
// members' mean rate, so each peer still receives what it would at full size.
func scaledChannels(full []channel, peers int) []channel {
	scale := float64(peers) / fullPeers
	smallest := float64(min(clubMembers, peers)) - 0.5
	var scaled []channel
	for first := 0; first < len(full); {
		ranks := min(1/scale, math.Ceil(float64(first+1)/10))
		size, deliveries, next := 0.0, 0.0, first
		for ; next < len(full) && (float64(next-first) < ranks || size < smallest); next++ {
			size += scale * full[next].size
			deliveries += scale * full[next].size * full[next].rate
		}
		members := min(math.Round(max(size, smallest)), float64(peers))
		scaled = append(scaled, channel{name: full[first].name, size: members, rate: deliveries / members})
		first = next
	}
	return scaled
}

// sampledChannels returns, unmerged, the channels in which a random sample of Commonhall's peers
// has members: all that the bridges of one shard must carry.
func sampledChannels(random *rand.Rand, full []channel, peers int) []channel {
	var sampled []channel
	for _, candidate := range full {
		members, clumps := 0.0, candidate.size*float64(peers)/fullPeers/meanClump
		for clumps -= random.ExpFloat64(); clumps > 0; clumps -= random.ExpFloat64() {
			members += math.Floor(meanClump + random.Float64())
		}
		if members > 0 {
			sampled = append(sampled, channel{name: candidate.name, size: min(members, float64(peers)), rate: candidate.rate})
		}
	}
	return sampled
}
