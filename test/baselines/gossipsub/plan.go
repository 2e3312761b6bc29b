package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/trace"
)

// dialsPerTopic gives a mean of 12 connections in a topic, from which the mesh picks about 6.
const dialsPerTopic = 6

// post is a send of the trace. Its index leads its payload.
type post struct {
	Index          uint64
	At             time.Duration
	Sender, Bytes  int
	Channel, Topic string
}

func (p *post) payload(seed int64) []byte {
	payload := trace.Payload(seed, p.Index, max(p.Bytes, 8))
	binary.BigEndian.PutUint64(payload, p.Index)
	return payload
}

// part is all that one peer must know before it starts.
type part struct {
	Settings  settings
	Seed      int64
	Reachable bool
	Topics    []string
	Sends     []post
	Expects   []post
	// dials are the numbers of the peers that it connects to.
	dials []int
}

func plan(script *trace.Trace, chosen settings) ([]part, error) {
	if len(script.Backlog) > 0 || slices.ContainsFunc(script.Peers, func(peer trace.Peer) bool { return peer.Offline }) {
		return nil, errors.New("GossipSub keeps no history, so it cannot play a backlog or an offline peer")
	}
	shards := netmap.Map{Shards: make([]netmap.Shard, script.Network.Shards)}
	topicOf := func(channel string) string {
		if chosen.TopicPerShard {
			return strconv.Itoa(int(shards.Home(channel)))
		}
		return channel
	}
	parts, members := make([]part, len(script.Peers)), map[string][]int{}
	for number, peer := range script.Peers {
		own := &parts[number]
		own.Settings, own.Seed, own.Reachable = chosen, script.Network.Seed, peer.Reachable
		for _, channel := range peer.Channels {
			members[channel] = append(members[channel], number)
			if topic := topicOf(channel); !slices.Contains(own.Topics, topic) {
				own.Topics = append(own.Topics, topic)
			}
		}
	}
	for index, event := range script.Events {
		if event.Op != trace.OpSend {
			return nil, fmt.Errorf("only sends can be played, and the trace has op %q: make it with --no-churn", event.Op)
		}
		sent := post{
			Index: uint64(index), At: time.Duration(event.AtMS) * time.Millisecond, Sender: event.Peer, Bytes: event.Bytes,
			Channel: event.Channel, Topic: topicOf(event.Channel),
		}
		parts[event.Peer].Sends = append(parts[event.Peer].Sends, sent)
		for _, member := range members[event.Channel] {
			parts[member].Expects = append(parts[member].Expects, sent)
		}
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
			used[sent.Topic] = true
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
