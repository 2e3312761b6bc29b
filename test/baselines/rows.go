package main

import (
	"context"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/baselines/internal/jetstream"
	"github.com/shardline/shardline/test/lab/trace"
)

// row is one workload, and the systems that run it. Shardline comes first.
type row struct {
	name, title string
	measures    []measure
	systems     []system
	// run returns a figure for each measure. It may return figures together with an error.
	run runFunc
}

type runFunc func(ctx context.Context, b *bench, under system, seed int64) ([]float64, error)

type measure struct {
	name           string
	higherIsBetter bool
}

// system is a product with one choice of settings. It can play traces, or be a store, or both.
type system struct {
	name string
	// player is a program and its leading arguments. It runs in the programs' folder, and is given a
	// trace and --report.
	player []string
	start  startFunc
}

const (
	shardlineName = "Shardline"
	phonesRow     = "phones"
)

var (
	shardline       = system{name: shardlineName, player: []string{"shardline-lab", "run", "--unlimited", "--peer-program", "./shardline-lab-peer"}, start: startShardline}
	packed          = system{name: shardlineName, player: []string{"shardline-lab", "run", "--peers-per-process", "250", "--warm-up", "10s"}}
	withPhones      = system{name: shardlineName, player: []string{"shardline-lab", "run", "--peers-per-process", "2000", "--join-rate", "1000", "--settle", "90s", "--warm-up", "1s", "--shard-peers", "100000"}}
	batchingAlike   = system{name: shardlineName + ", equal batching", player: withPhones.player}
	centrifuge      = system{name: "Centrifuge", player: []string{"centrifuge", "run"}}
	gossipByChannel = system{name: "GossipSub", player: []string{"gossipsub", "run"}}
	gossipByShard   = system{name: "GossipSub, shard topics", player: []string{"gossipsub", "run", "--topic-per-shard"}}
	// Where most peers are behind NATs, the reachable ones prune them, which a wide mesh avoids at a price.
	wideByChannel = system{name: "GossipSub, wide", player: []string{"gossipsub", "run", "--max-degree", "40"}}
	wideByShard   = system{name: "GossipSub, shard topics, wide", player: []string{"gossipsub", "run", "--max-degree", "40", "--topic-per-shard"}}
	// A bridge with many phones writes to each at every other tick, and a post may first wait 50 ms for others to be saved with.
	// So Centrifuge may gather for as long.
	everyOtherTick = system{name: centrifuge.name, player: []string{"centrifuge", "run", "--batch", "850ms"}}

	oneStream   = jetStream("JetStream, 1 stream", 1, nil)
	fourStreams = jetStream("JetStream, 4 streams", storeShards, nil)
	pushing     = jetStream("JetStream, push", storeShards, jetstream.PushConsumer)
	getting     = jetStream("JetStream, direct get", storeShards, jetstream.DirectGet)
)

var (
	oneChannel = trace.Spec{Scenario: "one-channel", Peers: 500, Duration: 15 * time.Second}

	costMeasures     = lower("CPU µs/delivery", "bytes/delivery", "copies", "p99 ms", "max ms", "lost or late", "misordered")
	serverMeasures   = lower("server µs/delivery", "server bytes/delivery", "p50 ms", "p99 ms", "max ms", "lost or late")
	failoverMeasures = lower("ack gap ms", "slowest ack ms", "refusals")
	fetchMeasures    = []measure{{"MB/s", true}, {"all done, s", false}, {"server CPU s", false}}
)

var rows = []row{
	{"cost", "500 peers in one channel, 20 posts/s", costMeasures, []system{shardline, gossipByChannel}, cost(oneChannel)},
	{
		"model", "500 peers under the traffic model", costMeasures, []system{shardline, gossipByChannel, wideByChannel, gossipByShard, wideByShard},
		cost(trace.Spec{Peers: 500, Duration: 20 * time.Second}),
	},
	{"peak", "500 peers in one channel, highest rate with none lost or late", []measure{{"posts/s", true}}, []system{shardline, gossipByChannel}, peakRate},
	{"idle", "the median idle peer in 5 channels", lower("resident MB", "CPU µs/s"), []system{shardline, gossipByChannel}, idle},
	{"fan-out", "10,000 peers under the traffic model", serverMeasures, []system{packed, centrifuge}, serverCost()},
	{"leaves", "the same, with no peer that can relay", serverMeasures, []system{packed, centrifuge}, serverCost(onlyLeaves)},
	{phonesRow, "8,000 phones a server over wss://, under the traffic model", phoneMeasures, []system{withPhones, batchingAlike, everyOtherTick}, phoneCost(8_000)},
	{"more-phones", "the same with 16,000", phoneMeasures, []system{withPhones, batchingAlike, everyOtherTick}, phoneCost(16_000)},
	{"sidebar", "8,000 phones a server, of whose channels Shardline pushes one and watches the rest", phoneMeasures, []system{withPhones, batchingAlike, everyOtherTick}, phoneCost(8_000, watchAllButOne)},
	{"capacity", "the most phones that three bridges serve on time while one is frozen", capacityMeasures, onCores(1, 2, 4, 8), capacity},
	{"ack", "saving 3,000 posts/s", lower("p50 ms", "p99 ms", "max ms", "refusals", "server CPU µs/post"), []system{shardline, oneStream, fourStreams}, ack},
	{"save", "saving with 4,096 posts in flight", []measure{{"posts/s", true}, {"server CPU µs/post", false}}, []system{shardline, oneStream, fourStreams}, saturate},
	{"kill", "150 posts/s while the leader is killed", failoverMeasures, []system{shardline, oneStream}, failover(syscall.SIGKILL)},
	{"freeze", "150 posts/s while the leader is frozen", failoverMeasures, []system{shardline, oneStream}, failover(syscall.SIGSTOP)},
	{
		"catch-up", "one client fetches 200,000 messages in 5 channels", fetchMeasures, []system{shardline, pushing, getting},
		catchUp(trace.Spec{Scenario: "catch-up", Peers: 1}),
	},
	{
		"storm", "2,000 clients fetch 1,000 messages each at once", fetchMeasures, []system{shardline, pushing, getting},
		catchUp(trace.Spec{Scenario: "fetch-storm", Peers: 2_000}),
	},
	{"newest", "connect, then fetch the newest 50 messages of 20 channels", lower("p50 ms", "max ms"), []system{shardline, pushing, getting}, newest},
}

func lower(names ...string) (measures []measure) {
	for _, name := range names {
		measures = append(measures, measure{name: name})
	}
	return measures
}
