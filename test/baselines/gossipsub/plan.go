package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/baselines/internal/player"
	"github.com/shardline/shardline/test/lab/trace"
)

// dialsPerTopic gives a mean of 12 connections in a topic, from which the mesh picks about 6.
const dialsPerTopic = 6

// part is all that one peer must know before it starts.
type part struct {
	player.Part
	Settings settings
	Shards   int
	Topics   []string
	// dials are the numbers of the peers that it connects to.
	dials []int
}

func (p *part) topicOf(channel string) string {
	if p.Settings.TopicPerShard {
		shards := netmap.Map{Shards: make([]netmap.Shard, p.Shards)}
		return strconv.Itoa(int(shards.Home(channel)))
	}
	return channel
}

func plan(script *trace.Trace, chosen settings) (parts []part, err error) {
	shares, err := player.Parts(script)
	if err != nil {
		return nil, err
	}
	for _, share := range shares {
		own := part{Part: share, Settings: chosen, Shards: script.Network.Shards}
		for _, channel := range share.Channels {
			if topic := own.topicOf(channel); !slices.Contains(own.Topics, topic) {
				own.Topics = append(own.Topics, topic)
			}
		}
		parts = append(parts, own)
	}
	connect(parts, rand.New(rand.NewPCG(uint64(script.Network.Seed), 0)))
	return parts, nil
}

// connect stands in for a perfect, free discovery service: each peer dials random reachable
// subscribers of every topic that it uses, and counts those that it has dialled already.
func connect(parts []part, random *rand.Rand) {
	reachable := map[string][]int{}
	for number, own := range parts {
		for _, topic := range own.Topics {
			if own.Reachable {
				reachable[topic] = append(reachable[topic], number)
			}
		}
	}
	for number := range parts {
		own, used := &parts[number], map[string]bool{}
		for _, topic := range own.Topics {
			used[topic] = true
		}
		for _, sent := range own.Sends {
			used[own.topicOf(sent.Channel)] = true
		}
		for _, topic := range slices.Sorted(maps.Keys(used)) {
			wanted, candidates := dialsPerTopic, reachable[topic]
			for _, dialled := range own.dials {
				if slices.Contains(parts[dialled].Topics, topic) {
					wanted--
				}
			}
			for _, pick := range random.Perm(len(candidates)) {
				other := candidates[pick]
				if wanted > 0 && other != number && !slices.Contains(own.dials, other) && !slices.Contains(parts[other].dials, number) {
					own.dials, wanted = append(own.dials, other), wanted-1
				}
			}
		}
	}
}
