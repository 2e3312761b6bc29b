package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/trace"
)

// The first two of the phones row's measures.
const cpuColumn, memoryColumn = 0, 1

var phoneMeasures = lower("server µs/delivery", "KB/link", "server bytes/delivery", "p50 ms", "p99 ms", "max ms")

// phoneCost gives each server the same phones and posts. Centrifuge is one server and a shard has three, so Shardline
// plays the trace with two silent copies of each phone.
func phoneCost(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
	spec := trace.Spec{Peers: 8_000, Phones: 1, Shards: 1, Bridges: netmap.Seats, Duration: 40 * time.Second, Seed: seed}
	played, err := b.play(ctx, under, spec, func(script *trace.Trace) {
		if under.name == shardlineName {
			script.Peers = slices.Repeat(script.Peers, netmap.Seats)
			script.Network.Peers = len(script.Peers)
		}
	})
	if err != nil {
		return nil, err
	}
	for promise, count := range played.Broken {
		if count > 0 {
			played.verdict = errors.Join(played.verdict, fmt.Errorf("%s: %d", promise, count))
		}
	}
	waits := played.DeliveryMS
	return []float64{played.Rates.ServerCPUUS, played.Cost.ServerKBPerLink, played.Rates.ServerBytes, waits.P50, waits.P99, waits.Max}, played.verdict
}

// phoneSummary gives the medians as JSON. It is empty unless both systems have run, and every run has kept every promise.
func phoneSummary(results []result) string {
	if len(results) < 2 || slices.ContainsFunc(results, func(r result) bool { return len(r.failures) > 0 }) {
		return ""
	}
	median := func(of result, column int) float64 { return of.ranked(column, phoneMeasures[column])[len(of.runs)/2] }
	ours, theirs := results[0], results[1]
	return fmt.Sprintf(`{"cpu_ratio":%s,"kb_per_link":%s}`+"\n",
		threeDigits(median(ours, cpuColumn)/median(theirs, cpuColumn)), threeDigits(median(ours, memoryColumn)))
}
