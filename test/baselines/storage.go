package main

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/baselines/internal/bridges"
	"github.com/shardline/shardline/test/baselines/internal/jetstream"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/baselines/internal/store"
	"github.com/shardline/shardline/test/lab/trace"
)

const storeShards = 4

type startFunc func(ctx context.Context, b *bench, dir string) (store.Cluster, error)

func startShardline(ctx context.Context, b *bench, dir string) (store.Cluster, error) {
	return bridges.Start(ctx, b.program("shardline"), dir, storeShards)
}

func jetStream(name string, streams int, read jetstream.ReadMethod) system {
	return system{name: name, start: func(ctx context.Context, b *bench, dir string) (store.Cluster, error) {
		return jetstream.Start(ctx, b.program("nats-server"), dir, jetstream.Options{Streams: streams, Read: read})
	}}
}

// onCluster makes a run of a workload on a fresh cluster. A wrong answer voids its figures.
func onCluster(spec trace.Spec, workload func(context.Context, store.Cluster, *trace.Trace) ([]float64, error)) runFunc {
	return func(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
		ctx, cancel := context.WithTimeout(ctx, runLimit)
		defer cancel()
		spec.Seed = seed
		script, err := b.generate(spec)
		if err != nil {
			return nil, err
		}
		dir, err := os.MkdirTemp(b.dir, "")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		cluster, err := under.start(ctx, b, dir)
		if err != nil {
			return nil, err
		}
		defer cluster.Close()
		figures, err := workload(ctx, cluster, script)
		if err != nil {
			return nil, err
		}
		return figures, nil
	}
}

var ack = onCluster(trace.Spec{Scenario: "saving", Peers: 32, Duration: 10 * time.Second},
	func(ctx context.Context, cluster store.Cluster, script *trace.Trace) ([]float64, error) {
		acks, err := store.Save(ctx, cluster, script, 0)
		return []float64{acks.WaitMS.P50, acks.WaitMS.P99, acks.WaitMS.Max, float64(acks.Refusals), 1000 * report.MS(acks.CPU)}, err
	})

var saturate = onCluster(trace.Spec{Scenario: "saving", Peers: 1, Duration: 8 * time.Second},
	func(ctx context.Context, cluster store.Cluster, script *trace.Trace) ([]float64, error) {
		perSecond, cpuPerSave, err := store.Saturate(ctx, cluster, script)
		return []float64{perSecond, 1000 * report.MS(cpuPerSave)}, err
	})

func failover(fault syscall.Signal) runFunc {
	return onCluster(trace.Spec{Scenario: "one-channel", Peers: 12, Rate: 150, Duration: 12 * time.Second},
		func(ctx context.Context, cluster store.Cluster, script *trace.Trace) ([]float64, error) {
			acks, err := store.Save(ctx, cluster, script, fault)
			return []float64{report.MS(acks.LongestGap), acks.WaitMS.Max, float64(acks.Refusals)}, err
		})
}

func catchUp(spec trace.Spec) runFunc {
	return onCluster(spec, func(ctx context.Context, cluster store.Cluster, script *trace.Trace) ([]float64, error) {
		elapsed, serverCPU, err := store.CatchUp(ctx, cluster, script)
		missed, total := map[string]int{}, 0
		for _, backlog := range script.Backlog {
			missed[backlog.Channel] += backlog.Messages * backlog.Bytes
		}
		for _, peer := range script.Peers {
			for _, channel := range peer.Channels {
				total += missed[channel]
			}
		}
		return []float64{float64(total) / 1e6 / elapsed.Seconds(), elapsed.Seconds(), serverCPU.Seconds()}, err
	})
}

var newest = onCluster(trace.Spec{Scenario: "idle", Peers: 1},
	func(ctx context.Context, cluster store.Cluster, script *trace.Trace) ([]float64, error) {
		for channel := range 20 {
			script.Backlog = append(script.Backlog, trace.Backlog{Channel: fmt.Sprint("club-", channel), Messages: 1_000, Bytes: 1024})
		}
		waits, err := store.Newest(ctx, cluster, script, 50, 21)
		return []float64{waits.P50, waits.Max}, err
	})
