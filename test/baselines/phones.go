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

// pingCycle is the time in which each client of either system pings once.
const pingCycle = 25 * time.Second

var phoneMeasures = lower("server µs/delivery", "KB/link", "server bytes/delivery", "p50 ms", "p99 ms", "max ms")

// phoneCost gives each server the same phones and posts. Centrifuge is one server and a shard has three, so Shardline
// plays the trace with two silent copies of each phone.
func phoneCost(phones int, changes ...func(*trace.Trace)) runFunc {
	return func(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
		spec := trace.Spec{Peers: phones, Phones: 1, Shards: 1, Bridges: netmap.Seats, Duration: pingCycle, Seed: seed}
		// A post in a watched channel counts as a delivery, so that all systems divide by the same number.
		var all []func(*trace.Trace)
		pushedShare := 1.0
		if under.name != centrifuge.name {
			all = append(all, func(script *trace.Trace) {
				before := deliveriesIn(script)
				for _, change := range changes {
					change(script)
				}
				pushedShare = deliveriesIn(script) / before
			}, copyPhones)
		}
		if under.name == batchingAlike.name {
			all = append(all, holdEveryChannel)
		}
		played, err := b.play(ctx, under, spec, all...)
		if err != nil {
			return nil, err
		}
		return phoneFigures(played, pushedShare)
	}
}

func copyPhones(script *trace.Trace) {
	script.Peers = slices.Repeat(script.Peers, netmap.Seats)
	script.Network.Peers = len(script.Peers)
}

// holdEveryChannel has the bridges batch small channels as they do large ones.
func holdEveryChannel(script *trace.Trace) {
	const large = 1000
	listed := map[string]bool{}
	for _, event := range script.Events {
		if !listed[event.Channel] {
			listed[event.Channel] = true
			script.Audiences = append(script.Audiences, trace.Audience{Channel: event.Channel, Members: large})
		}
	}
}

// watchAllButOne leaves each phone one of its channels open.
func watchAllButOne(script *trace.Trace) {
	for i := range script.Peers {
		if peer := &script.Peers[i]; len(peer.Channels) > 1 {
			open := i % len(peer.Channels)
			peer.Channels, peer.Watch = peer.Channels[open:open+1], slices.Delete(slices.Clone(peer.Channels), open, open+1)
		}
	}
}

func deliveriesIn(script *trace.Trace) float64 {
	whole := playback{script: script}
	return whole.deliveriesDue(whole.at(0), whole.at(script.Network.DurationMS))
}

func phoneFigures(played *playback, pushedShare float64) ([]float64, error) {
	for promise, count := range played.Broken {
		if count > 0 {
			played.verdict = errors.Join(played.verdict, fmt.Errorf("%s: %d", promise, count))
		}
	}
	waits := played.DeliveryMS
	return []float64{pushedShare * played.Rates.ServerCPUUS, played.Cost.ServerKBPerLink, pushedShare * played.Rates.ServerBytes, waits.P50, waits.P99, waits.Max}, played.verdict
}

// phoneSummary gives the medians, last as JSON for equal batching. It is empty unless all systems have run, and every run has kept every promise.
func phoneSummary(results []result) string {
	if len(results) < 3 || slices.ContainsFunc(results, func(r result) bool { return len(r.failures) > 0 }) {
		return ""
	}
	median := func(of result, column int) float64 { return of.ranked(column, phoneMeasures[column])[len(of.runs)/2] }
	byDefault, alike, theirs := results[0], results[1], median(results[2], cpuColumn)
	return fmt.Sprintf("With default settings, Shardline takes %s times Centrifuge's processor time. With equal batching:\n"+`{"cpu_ratio":%s,"kb_per_link":%s}`+"\n",
		threeDigits(median(byDefault, cpuColumn)/theirs), threeDigits(median(alike, cpuColumn)/theirs), threeDigits(median(alike, memoryColumn)))
}
